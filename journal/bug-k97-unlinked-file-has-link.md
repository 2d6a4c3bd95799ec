# An unlinked file had `st_nlink` 1

**Found by** an independent test of the mount: a lock file whose waiters check `st_nlink` got two holders. Another found that `fstat` never showed a `chmod` by path.

**Cause.** The count was constant, and an open file's entry was never fetched again.

**Fix.** `fstat` looks the path up. If the file is not there, a precondition tells a removed file from a moved one, which also works before an upgrade.
The kernel cached the attributes of a pinned version for an hour. It now does so for 250 ms after a read, and a lock or a removal on the same mount ends that.

**Cost.** One request to the root group for each `fstat`. If that takes over 1 s and the mount has no lock on the file, the last known entry is used, so that
an outage does not stop readers. Cached reads of a pinned version now wait for a paused mount, and fail after its exit.

**Test.** `test_only_a_file_without_a_path_has_no_link`.
