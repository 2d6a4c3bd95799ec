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

## Directories, and renames whose query timed out

Both stayed open at first. A later test of the core showed the second on real processes.

**Fix.** Such a rename first gives its inode a numbered *barrier*. The root leader then asks every log group for its applied index, and
records it with the barrier's number. It asks a group that did not answer again in the background. A stale lookup returns the index for the
highest barrier on its path, and only a replica that has applied it may answer. While the index is missing, the open needs a majority.

**Rejected, and not built.** Recording the version of each file below a directory makes a rename's cost grow with its subtree. The renaming
client knows only the versions that it has written itself. One barrier for the whole namespace would refuse stale reads of all files
of a group once any directory is renamed during its outage.

**Cost.** The rename of a directory takes one root commit for the barrier, and then one query and one root command per log group, in parallel.
It takes 1 s longer while a log group does not answer, until its hosts count as down.
An independent test measured 26 to 30 ms instead of 4 ms, with 16 groups on a busy machine. Below feature level 3, neither fix applies.

**Tests.** `a_stale_read_returns_no_version_from_before_the_rename_of_its_directory` and
`a_path_that_was_renamed_during_a_partition_allows_stale_reads_after_it`.

**A regression,** which an independent test of this fix found: a refused rename also left a barrier. The leader now tries the rename on a copy of the tree first,
and adds the barrier afterwards if it succeeds against that prediction. The test is `a_refused_rename_does_not_restrict_stale_reads`.
