# Renames and removals acted on a cached directory

**Found by** an independent test of the connectors. Two mounts both succeeded in renaming one directory, and `rmdir` of a new directory made its predecessor appear empty.

**Cause.** The kernel cached directory entries for 1 s. If a rename finds the same inode at both names, it succeeds without a request. After `rmdir`, it marks the inode
that it had cached as dead.

**Fix.** Entries are not cached. Another machine can still act between two requests of one call, so the mount remembers each thread's last directory. A rename that finds
it under another path gets `ESTALE`, which repeats the call, and `rmdir` requires its ID.

**Cost.** One more request to the root group for each directory in a path, which was not timed. The concurrent rename is detected only if the mount may trace the caller.

**Tests.** `test_only_one_mount_renames_a_directory` and `test_rmdir_does_not_hide_the_directory_that_had_its_path`.
