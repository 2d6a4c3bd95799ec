# Reading the `fdinfo` of the mount could deadlock Linux

**Found** during the development of the holder, whose process then could not be killed (../../decisions/mount.md, "The holder").

**Cause.** `fanotify_show_fdinfo` holds the group's mutex while it drops its reference to the inode of each mark. For an evictable mark, that can be the last one,
and the eviction takes the same mutex.

**Fix.** No mark is evictable. Each holds a reference of its own, which only a holder of that mutex can drop. The mount removes a node's marks 1.5 s after its last close,
while it cannot be opened. That avoids the race of a periodic flush, which ../../decisions/mount.md rejected.

**Cost.** Two more path lookups by the mount for each closed file that was read. A `umount` that coincides with one fails with `EBUSY`.

**Test.** `test_marks_are_not_evictable_and_are_removed_after_the_close` checks the precondition with `strace`. The deadlock leaves unkillable processes, so it was not
provoked before or after the change: that it is gone follows only from the analysis above.
