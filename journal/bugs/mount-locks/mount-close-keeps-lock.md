# `close` kept the locks of a process while another thread waited

**Found by** an independent test of the connectors. It also saw `F_OFD_SETLK` conflict with a lock whose file was already closed.

**Cause.** The release skipped a holder with a request in progress. The kernel reports the end of an OFD lock only after `close` has returned.

**Fix.** `close` unlocks that holder's ranges, except the one that it is requesting, whose unlock could follow the grant. `F_OFD_SETLK` waits 250 ms, as `flock` does.

**Test.** `test_close_releases_locks_while_another_thread_waits`. The OFD race has none.

**Cost.** `F_OFD_SETLK` can take 250 ms to report a conflict.
