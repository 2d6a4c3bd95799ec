# The linker dropped the layer from Fortran and HDF5 programs

**Found by** an independent test of the connectors.

**Symptom.** One strided write was 100 versions.

**Cause.** With `--as-needed`, these programs refer to no symbol of the layer. The test hid that with `--no-as-needed`.

**Fix.** The layer defines `MPI_Finalize`, `mpi_finalize_` and `mpi_finalize_f08_`, which call the next definition. A linker script under the name of the library would have broken `LD_PRELOAD`.

**Cost.** None. A program whose own objects call neither these nor an `MPI_File` function of C still needs the flag.

**Tests.** `test_fortran_bindings_reach_the_layer`, `test_linked_layer_serves_a_program_that_calls_only_hdf5`.
