# A reader's `flock` could block the creation of an HDF5 file

**Found by** an independent test of the fixes to the mount and the gateway, as a lead.

**Symptom.** The writer's lock gives `EAGAIN`.

**Cause.** Since K15's fix, an empty file counts as a lock file.

**Fix.** A non-blocking shared `flock` waits until an empty file has content or is 1 s old. That left a writer which stalls for longer. The requests of
HDF5 equal those for a lock file, so the mount now also reads the return address of the `flock` call, and grants the lock without effect if that lies in `libhdf5`.
Any other reader's `flock` of an empty file excludes a writer, as on a local file system. So does that of a statically linked HDF5, until its open has failed.

**Tests.** `test_non_blocking_shared_flock_waits_for_the_creator_of_an_empty_file`. `test_hdf5_reader_of_an_empty_file_does_not_conflict_with_a_writer`
shows the second fix. `test_statically_linked_reader_of_an_empty_file_does_not_block_an_hdf5_writer` is expected to fail.

**Cost.** Up to 1 s for such a lock.
