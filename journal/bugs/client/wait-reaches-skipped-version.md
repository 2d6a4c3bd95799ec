# `wait` succeeded for a number that a recovery had skipped

**Found by** an independent test, as a lead. After `node recover`, the second write of a file ended a wait for `/file@100` with version 100.

**Cause.** A number counted as reached once the latest version was at least as high, and the next version skips 2^32 numbers.

**Fix.** The wait then fails with `VersionExpired`, as a read of that number does.

**Test.** `a_wait_fails_for_a_number_that_a_recovery_has_skipped`.

**Cost.** A program that waits for the latest version plus 1 gets that error at the first write after a recovery. `watch` is not affected.
