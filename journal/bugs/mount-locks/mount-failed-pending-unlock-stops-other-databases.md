# A query at the start of an outage can stop every database of its process

**Found by** an independent test of the mount, in 15 of 60 partitions during short SQLite transactions.

**Symptom.** After the outage, every statement on every database of the process fails with `SQLITE_IOERR_LOCK`, until that connection is closed.

**Cause.** SQLite locks its pending byte, locks its shared range, and unlocks the pending byte. If that unlock fails, it considers itself unlocked, and never releases the shared range.
Once the lease has expired, that range refuses each new lock of the process. For other databases, this is a regression of the fix in
[mount-attached-read-outlives-shared-lock.md](mount-attached-read-outlives-shared-lock.md).

**Open.** No fix was tried. The mount could ignore the expired shared ranges of a holder with a failed request. But a program that still relies on them could then combine the states
before and after another machine's transaction, which is worse than an error.

The mount cannot tell the two apart: SQLite's calls are those of a program that keeps its shared range on purpose. Repeating the failed unlock would not help, because it covers only the pending byte.

**Cost.** Availability only: no statement returns a wrong result, and the close of that connection ends the errors. No code has changed.

**Test.** `test_failed_unlock_of_the_pending_byte_stops_no_other_database` is expected to fail.
