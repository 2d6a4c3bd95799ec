# Calls fail on a moved, detached or paused mount

**Found by** a review of the manual.

| Symptom | Cause | State |
|---|---|---|
| `SEEK_END` gave `EIO` after a rename of the mount's parent | The mount reaches its own nodes by path | Fixed: the path leads through a descriptor of the parent. `test_mount_works_after_a_rename_of_its_parent` |
| The same after `umount -l` | No path remains | Fixed for a mount with `CAP_SYS_ADMIN` that has a file open: it keeps a detached bind mount of itself, which does not make `umount` fail as a descriptor of its root would. `test_seek_to_the_end_and_lock_work_after_a_lazy_unmount` |
| The same after `mount --move` | The path was fixed at the start | Fixed: the mount finds its device in `mountinfo`. `test_mount_updates_open_files_after_a_move` |
| SIGTERM left a dead mount after `mount --move` | It looked only at the original directory | Fixed: it also uses `mountinfo`. That unmount needs `CAP_SYS_ADMIN`, as the move does. `test_sigterm_removes_a_moved_mount` |
| `SEEK_END` gave `EIO` after `umount -l` without that bind mount | No path remains | Fixed: the mount opens the node through a descriptor of the waiting caller, and sends itself a `getattr`. That costs a scan of `/proc/TID/fd` for each update. A descriptor of the root would make `umount` fail just after a close. `test_seek_to_the_end_and_lock_work_*` |
| A mount that is paused for the lease timeout loses its unlinked files | The cluster cannot tell it from a dead one | Open. Keeping them would leak the files of every failed machine |
| Reads get `EPERM` when the mount exits or is cut off | That is how these fanotify groups deny a call | Unchanged. The call has to fail, and only its number is unusual |

`test_mount_known_issues.py` shows the open case.

`copy_file_range` stores holes as zeros. So does Linux's generic copy on file systems without reflinks, copy_file_range(2) allows it, and the manual promises nothing else.
