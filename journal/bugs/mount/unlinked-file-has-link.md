# An unlinked file had `st_nlink` 1

**Found by** an independent test of the mount: a lock file whose waiters check `st_nlink` got two holders. Another found that `fstat` never showed a `chmod` by path.

**Cause.** The count was constant, and an open file's entry was never fetched again.

**Fix.** `fstat` looks the path up. If the file is not there, a precondition tells a removed file from a moved one, which also works before an upgrade.
The kernel cached the attributes of a pinned version for an hour. It now does so for 250 ms after a read, and a lock or a removal on the same mount ends that.

**Cost.** One request to the root group for each `fstat`. If that takes over 1 s, the last known entry is used, so that
an outage does not stop readers. Cached reads of a pinned version now wait for a paused mount, and fail after its exit.

**Test.** `test_only_a_file_without_a_path_has_no_link`.

## `fstat` of a locked file needed the root group

**Found by** an independent test of that fix: without a root majority, it failed after the timeout, and with it every program that locks and then calls `fstat`.
The first fix never used the last known entry under a lock, because the previous holder may have removed the file just before the outage.

**Fix.** Before a mount removes or replaces a file on which it has a lock, it takes a shared lock beyond all offsets. The file's log group stores that marker.
Without the root group, `fstat` uses the last known entry unless it finds the marker, or cannot reach that group either.

**Cost.** One more commit for each such removal. At first the marker ended with its lease, and a review found that the exit of its mount then allowed two holders again.
From feature level 3 it lasts as long as the file. Before the upgrade, `fstat` of a locked file still needs the root group.

**Test.** `test_fstat_of_a_locked_file_works_without_the_root_group`. `test_fstat_of_a_locked_file_works_without_any_node` is expected to fail.
