# A collective `H5Dread` returned zeros for written values

**Found by** an independent test of the connectors.

**Symptom.** Under MPICH, a read across the end of the file into an array with halo cells lost values.

**Cause.** The layer reported a short count, and HDF5 clears the missing bytes as if its buffer were contiguous. ROMIO reports the full count of a noncontiguous read.

**Fix.** Under MPICH, such a read stores zeros after the end and reports the full count. The random comparison showed that a nonblocking read in atomic mode has the full count too. Open MPI keeps its own short counts.

**Cost.** Under MPICH, only the count of a contiguous read shows the end of the file, as without the layer.

**Tests.** `test_noncontiguous_read_of_mpich_continues_with_zeros`, `test_random_program_has_the_results_of_the_library`.
