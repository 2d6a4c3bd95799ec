# `MPI_File_sync` does not commit MPICH's nonblocking writes under `--batch-writes`

**Found by** an independent test of the mount.

**Symptom.** After `MPI_File_iwrite_at`, `MPI_Wait` and `MPI_File_sync`, other machines and tags missed the data. Open MPI and the default mount pass.

**Cause.** MPICH 4.0.2 calls no `fsync` after only nonblocking writes, on any file system. The mount gets no request, so it cannot commit.

**Fix.** None is possible in the mount. The manual names the case beside Fortran's `FLUSH`.

**Test.** None. Batches that wait for `fsync` are what the option promises.

**Cost.** None.
