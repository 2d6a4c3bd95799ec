# Deadlocks of `fcntl` locks were not detected

**Found by** a review of the manual. Two processes that locked in opposite order waited for ever, where Linux gives one `EDEADLK`.

**Fix.** A mount searches the waits of its own processes, across files. The leader of a log group searches those of one file 200 ms after a request begins to wait,
and cancels the last request of a cycle with the existing command, so no format changes. It follows the first conflict of each request, for 16 steps.

**Cost.** As on Linux, a process counts as blocked if one of its threads waits, so a program with threads can get `EDEADLK` without a deadlock.

**Open.** No node sees a cycle that spans both several mounts and several files. That needs a search across log groups, and was not tried.

**Tests.** `test_deadlock_*` in `test_mount_lock_conflicts.py`. The third is expected to fail.
