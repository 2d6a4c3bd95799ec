# A reader's `flock` could block the creation of an HDF5 file (partly fixed)

**Found by** an independent test of the fixes to the mount and the gateway, as a lead.

**Symptom.** The writer's lock gives `EAGAIN`.

**Cause.** Since K15's fix, an empty file counts as a lock file.

**Fix.** A non-blocking shared `flock` waits until an empty file has content or is 1 s old.

**Tests.** `test_non_blocking_shared_flock_waits_for_the_creator_of_an_empty_file`. `test_reader_of_an_empty_file_does_not_block_a_late_hdf5_writer` is expected to fail.

**Cost.** Up to 1 s for such a lock.
