# Tests of the mount could fail on a legal interleaving

**Found by** an audit of the mount's tests. None of these failed by itself in the runs of the audit, so each was shown with an injected delay.

| Test | Cause | Fix | Failures with the delay, before and after |
|---|---|---|---|
| `test_append_does_not_move_the_file_that_takes_its_descriptor` | SIGSTOP is asynchronous. If the append ended first, the test waited in vain for its system call | It waits until the mount has stopped | 1 of 1, 0 of 1 |
| `test_holder_denies_copies_until_the_last_close` | Its SIGTERM killed a holder that had not yet blocked its signals | `open_holder` waits for the name, which the holder sets afterwards | 2 of 2, 0 of 2 |

Three tests in `test_mount_unmounting.py` raced with the start of the mount. That was [a bug of the product](../mount/guard-on-parent-file-system.md).

**Cost.** None: only tests changed, and no assertion did.
