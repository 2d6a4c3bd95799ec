# Deadlocks of `fcntl` locks were not detected

**Found by** a review of the manual. Two processes that locked in opposite order waited for ever, where Linux gives one `EDEADLK`.

**Fix.** A mount searches the waits of its own processes, across files. The leader of a log group searches those of one file 200 ms after a request begins to wait,
and cancels the last request of a cycle with the existing command, so no format changes. It follows the first conflict of each request, for 16 steps.

**Cost.** As on Linux, a process counts as blocked if one of its threads waits, so a program with threads can get `EDEADLK` without a deadlock.

**A regression.** An independent test got a false `EDEADLK` beside `F_OFD_SETLKW`, whose owner is no thread. The mount now marks such a wait with the highest
bit of its process ID, and the leader's search ends there. Replicas only store that value. The test is `test_cycle_with_an_ofd_lock_is_no_deadlock`.
A mount that may not trace the caller cannot tell the two commands apart.

**Open.** No node sees a cycle that spans both several mounts and several files. That needs a search across log groups, and was not tried.

**Tests.** `test_deadlock_*` in `test_mount_lock_conflicts.py`. The third is expected to fail.
