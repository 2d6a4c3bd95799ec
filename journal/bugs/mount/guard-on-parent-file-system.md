# A mount could block all reads on the file system under its mount point

**Found by** an audit of the mount's tests for races. Three of them unmount or move a mount as soon as it answers `stat`.

**Symptom.** After `cd DIRECTORY; piecelog mount .` as root, or after `umount -l` within the first milliseconds of a mount, every read on the
file system that contains the mount point hung. After SIGKILL, the holder failed those reads with `EPERM`.
In the first case, SIGTERM also detached that file system. All of this was reproduced on a tmpfs.

**Cause.** The mount resolved its argument again after it had begun to serve, for the fanotify mark of the whole file system and for its device number.
`.` still names the covered directory, and so does any path after an unmount or a move. The listener answers no event of another file system.

**Fix.** Before its first response, the mount opens its root by the canonical path, and exits with an error if that has the device of the covered directory.
The mark, the unmount watch and the device number all come from that descriptor.

**Test.** `test_mount_on_the_working_directory_blocks_no_other_file` and `test_unmount_during_the_start_blocks_no_other_file`.
Without the fix, `cat` of a neighboring file times out in both.

**Cost.** A plain `umount` fails with `EBUSY` until the mount has set its mark, which the first lookup also awaits.
