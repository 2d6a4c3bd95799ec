# SQLite reported an intact database as corrupt during an outage

**Found by** an independent test of the mount, during partitions.

**Symptom.** A statement failed with `SQLITE_CORRUPT`, and the database was intact afterwards. Some programs discard a database after that error.

**Cause.** A read that timed out failed with `EIO`. SQLite's `unixRead` takes `EIO`, `ERANGE` and `ENXIO` for a corrupt file system, and its API reports that as `SQLITE_CORRUPT`.

**Fix.** Such a read fails with `ETIMEDOUT`, as on NFS with `softerr`, and SQLite reports `SQLITE_IOERR_READ`. That covers the latest version, pinned versions, and a read whose batch cannot commit.
Corrupt data still gives `EIO`. So do the timeouts of other calls: SQLite would take `ETIMEDOUT` from a lock call for a conflict.

**Cost.** A program that expects `EIO` from a read in an outage sees another number, so the recorder of `piecelog-faults` now accepts both. Successful reads cost nothing more.

**Test.** `test_sqlite_reports_no_corruption_in_an_outage`, which got `SQLITE_CORRUPT` in both modes without the fix, and `test_read_whose_batch_times_out_reports_the_timeout`.
Three earlier tests of failed reads now expect `ETIMEDOUT`.
