# A pass replaces its source through a mount

Found by an independent comparison with local file systems.

**Symptom.** `sync /run file:///mnt/store/run --overwrite` replaced each file with a copy, and a target inside the source grew with each pass.

**Cause.** The overlap check compared only names across kinds of endpoints.

**Fix.** A mount reports its cluster and the inode of a directory as `user.piecelog.directory_key`. The check uses it for ancestors and for mount points below a directory. The inode number alone does not tell a standby from its source. A mount of fac6fc10 lacks the attribute.

**Test.** `test_overlap_through_a_mount_is_refused`.
