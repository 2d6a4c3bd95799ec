# A setgid bit survives a write, and a lost buffer goes unreported

**Found by** an independent test of the mount.

| Symptom | Fix | Test |
|---|---|---|
| A user outside the file's group kept a setgid bit without group execution, which Linux clears | The mount reads the caller's groups | `test_only_a_user_outside_the_group_clears_a_setgid_bit_without_execution` |
| `fsync` of another descriptor succeeded after a lost buffer | It fails once on each descriptor that was open together with the failed one, as on NFS | `test_fsync_of_other_descriptors_reports_a_lost_buffer_once` |
| So does `syncfs` | None yet. Linux passes it to a mount only from FUSE 7.47, with `FUSE_HAS_SYNCFS`. A handler was written and dropped, because Linux 7.3 has 7.46 and could not run it. From Linux 6.18, a `fuseblk` mount receives it too, but needs a loop device; that was not tried | `test_syncfs_reports_a_lost_buffer`, expected to fail |
