# `MPI_File_preallocate` overwrote written data

**Found by** an independent test of the connectors.

**Symptom.** Under Open MPI, a preallocation after 40 MiB of writes replaced the bytes from 32 MiB on with the start of the file.

**Cause.** OMPIO reads and rewrites the file at its individual file pointer, which stayed 0 because the layer keeps that pointer.

**Fix.** The layer intercepts the call, and rank 0 calls `fallocate`. `MPI_File_set_size` would have truncated what another handle appends after the size was read.

**Cost.** None. It saves the rewrite of the file.

**Tests.** `test_preallocation_only_extends_the_file`.
