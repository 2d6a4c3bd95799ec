# A shared `flock` on a pinned version excluded no writer

**Found by** a review of the manual, which stated it as a limit.

**Cause.** It was deliberate: HDF5 readers take that lock, and must work while the writer holds its own.

**Fix.** It is a real lock, also for the role `reader`. The exception is now as narrow as its reason: a non-blocking request on a file with the HDF5 signature.
A shared lock on `NAME@SELECTOR` still excludes nothing, since that version has its own `st_ino` and never changes.

**Cost.** A non-blocking request reads the possible offsets of the signature. A `reader` can now delay writers that use `flock`, as it could those that use `fcntl`.
Against nodes of an earlier release, it gets `ENOLCK`.

**Tests.** `test_shared_flock_of_the_role_reader_excludes_a_writer` and `test_hdf5_reader_and_writer_never_conflict`.
