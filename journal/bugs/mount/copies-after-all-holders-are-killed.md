# Copies use Linux's cache after the mount and its holder are killed (open)

**Found by** a review of the manual, and reproduced: `sendfile` returned 0 where the file had five more bytes.

**Cause.** A copy at the cached size, or from cached pages, sends no FUSE request. Only the fanotify event precedes it, and that needs a process with the group open.

No fix was found. What outlives all processes is only the kernel's size and pages. A permanently huge size would force a request, but breaks `SEEK_END`, appends
and `ulimit -f` on a running mount (../../decisions/mount.md, "The last 250 ms"). More holders only add processes to kill. Nothing new was built.

**Test.** `test_copy_does_not_end_early_after_the_mount_and_its_holder_are_killed`, expected to fail.

**Cost.** None, because nothing was changed.
