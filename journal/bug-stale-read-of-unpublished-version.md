# A stale read returned a version from before the file had its path

**Found by.** An independent test of the core.

**Symptom.** A writer completed a file and renamed it. After a kill of the log leader, another client's stale read of the new path
returned the first half.

**Cause.** The path came from a current root replica, and the content from a lagging log replica. Nothing related the two.

**Fix.** From feature level 3, the root leader records the file's latest version in its entry before the rename, and a stale open takes
that as its minimum. The entry's modification time already had a version field. At any level, a stale open also learns the latest
version if a majority answers within 0.5 s.

**Cost.** The rename of a changed file takes one more query and one more root commit, which was not timed, and 1 s more while the root
leader gets no answer from the log group.

**Test.** `a_stale_read_returns_no_version_from_before_the_rename_of_its_file`.

**Still open.** A rename whose query timed out, and the rename of a directory. That would need a position in every log group, in each
directory entry and each stale request, which was not tried. The test of the same name that ends in `directory` is expected to fail.
