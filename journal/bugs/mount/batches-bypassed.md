# Three calls bypassed the batches of `--batch-writes`

**Found by** an independent test of the mount. The tests are in `test_mount_change_checks.py`.

| Symptom | Cause | Fix |
|---|---|---|
| Writes with `O_SYNC`, `O_DSYNC` or `RWF_DSYNC` were lost in a crash | For direct I/O, Linux passes the flag in the write and sends no `fsync` | Such a write commits its batch |
| An old batch overwrote data that was synced after `O_TRUNC` | Only `setattr` committed batches | All changes of the size share `prepare_size_change` |
| SIGTERM after `umount -l` dropped the batches | The failed unmount returned before the commit | Commit first, and unmount only a directory that still has this mount |

A rename had the same omission: it published a file without its batched writes. It now commits them, which costs one lookup with this option.
The rename of a directory commits those below it (`test_rename_of_a_directory_follows_the_batched_writes_below_it`).
