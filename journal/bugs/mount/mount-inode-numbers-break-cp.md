# The inode numbers of tags and `NAME@` broke `cp`

**Found by** an independent test of the clients. Both are regressions of the fix that gave each version its own `st_ino`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cp NAME@TAG` failed in 55 of 300 runs while a writer moved the tag | The tag had the number of its current version, and `cp` compares `stat` with `fstat` | A tag keeps one number, as a pattern does | `test_moved_tag_keeps_its_inode_unless_its_process_reads_the_old_version` |
| `cp NAME@ NAME` emptied the file, and `cat log@ >> log` never ended | `NAME@` had a number of its own, so neither saw that both were one file | It has that of the file | `test_copy_of_the_latest_version_onto_its_file_is_refused` |

HDF5 must still tell the versions apart. A process that has an earlier version of the tag open sees the number of the new version, also in `stat`, by which SQLite selects a descriptor to reuse.
If a process opens both `NAME@` and a pinned version of `NAME`, the later open gets a private number. `test_hdf5_reads_several_versions_of_a_moving_tag_at_once` and
`test_pinned_and_latest_version_have_different_inodes` check that.

**Cost.** The lookup of a tag scans the open files. Closing `NAME@` releases the process's `fcntl` locks on `NAME`, as for any two descriptors of one inode.
`test_process_never_waits_for_its_own_lock_under_another_inode` needs two numbers, so it now opens a pinned version first.

The first attempt refused reads of a `NAME@` with a private number on a mount without fanotify, because the kernel still had the file's number, which the check of the caller did not expect
(`test_latest_version_with_a_private_inode_is_readable_without_fstat`).
