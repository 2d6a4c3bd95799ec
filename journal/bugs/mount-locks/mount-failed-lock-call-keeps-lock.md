# A lock or unlock that failed in an outage left a lock behind

**Found by** an independent test of the mount, with SQLite.

**Symptom.** A query began or ended while the mount was cut off. If the lease survived, the idle connection blocked the writers of all machines. If it expired, the process could
lock no other database, which was a regression of the fix in [mount-attached-read-outlives-shared-lock.md](mount-attached-read-outlives-shared-lock.md).

**Cause.** The lock table kept the range of a failed unlock, and added that of a lock with an unknown outcome. It relied on the program to unlock them, which SQLite never does.

**Fix.** The table has only the ranges that were granted and that the owner has not tried to unlock. After a failed request, a holder without ranges leaves the table, and a background
task repeats its release, as after a `close`. A later lock of the owner has a new holder ID, so no repetition can release it. The release is sent again one lease timeout later,
because a failed request can stay queued, and be granted, until a renewal settles it. No test covers that second release.

**Open.** While the owner holds another range of the file, the failed one stays locked. A repetition under the same holder ID could arrive after a later lock of that range and release it,
so none is sent. Since [mount-late-unlock-ends-later-lock.md](mount-late-unlock-ends-later-lock.md), a later request cancels a failed one, but not one that is still running.
Each lock call of the owner would therefore have to wait for the running repetition, which doubles its timeout in an outage. That was not built. `test_failed_unlock_of_one_of_two_ranges_is_repeated` is expected to fail.

**Cost.** One or two more requests after a failure. Until the release arrives, a new lock of the same owner conflicts with its former one.

**Test.** `test_failed_lock_call_leaves_no_expired_lock` and `test_failed_unlock_is_repeated_and_keeps_a_later_lock`.
