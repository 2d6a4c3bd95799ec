# The MPI-IO layer, and xarray URLs

## Problem

Through the mount, an independent strided write of ROMIO locks almost the whole step, and reads and rewrites 8 times its data. Open MPI makes one call, and so one
commit, per row. The native client writes the same view as one version.

## Options

| Question | Options | Choice |
|---|---|---|
| Where to attach | A ROMIO driver or an OMPIO component; or replacing the `MPI_File` functions | Replacing them, because it needs no rebuilt MPI. The `PMPI_` names are replaced too, since Open MPI's Fortran bindings call those |
| Who opens the file | The layer alone, with handles of its own; or the MPI library too, on the mount | Both. Every call that the layer lacks then works, and the mount checks the modes |
| Which file a path is | The mount table and the path; or an attribute with the cluster and the file's key | The attribute. A path could name another file in another cluster |
| Files opened read-only | Native reads; or the mount | The mount, so that they keep its rule of one version per open, and its selectors |
| Collective writes | Two phases; or each rank by itself between two barriers | Each rank. The barriers stay, because programs write fill values and then data without a sync |

C code only decodes handles and constants, which differ between the implementations. Rust computes the runs.

## Wrong guesses

- The individual file pointer first stayed in the MPI library. After `MPI_File_seek` in some nested views, MPICH 4.0.2 reported another position, which
  would have misplaced writes. The layer now keeps it.
- The random test first used `MPI_Pack` as its reference, and saw wrong last bytes. The file and `pread` were right: MPICH left the end of its output unwritten. The test now sends a message to itself.

## Checks

MPICH 4.0.2's `test/mpi/io` and ROMIO's C tests ran on a mount with the layer, without the two that need 6.5 GB and those for hints and performance. With MPICH, 49 of 49 passed. With
Open MPI 4.1.4, 43 passed, four did not compile, and two that expect ROMIO's errors also fail on a local disk without the layer. 1,500 random pairs of
datatypes passed with each. `bindings/benchmarks/mpi_io.c` measures the speed.

## xarray

xarray's `scipy` engine loads a whole file object and lacks CDF-5, and cfgrib needs a local path. A temporary copy would download 200 GB for one level, and no dask worker on
another machine could read it. The engine therefore parses classic headers itself, and gives cfgrib a list of messages. The first version held only the snapshot, which the reader's
finalizer closed once the dataset was dropped.
