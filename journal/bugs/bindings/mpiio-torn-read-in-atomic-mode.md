# In atomic mode, a read saw a part of `MPI_File_write_shared`

**Found by** an independent test of the connectors.

**Symptom.** A strided write at the shared file pointer was visible row by row.

**Cause.** The library makes it atomic with an `fcntl` lock, which the layer ignored.

**Fix.** In atomic mode, each transfer of the layer holds a shared lock on its extent. That excludes the library, but not other transfers of the layer, which are atomic anyway. A shared file pointer in the layer would have needed a hidden file or one-sided communication.

**Cost.** In atomic mode, two more log entries for each transfer, and the [confirmations](mpiio-revoked-lock.md) of that lock.

**Tests.** `test_atomic_read_waits_for_the_lock_of_a_forwarded_write`.
