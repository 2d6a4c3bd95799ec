# The rename of an unrelated directory blocked a stale open

**Found by** an independent test of client histories.

**Symptom.** The last running node had the latest version of a file below a renamed directory, but `read --allow-stale` timed out. b3dce38 answers.
On six real nodes: rename a directory, kill one member of the log group, rename another directory, kill the other two members, and start the first.

**Cause.** A regression of the rename barriers. `BarrierIndexes` kept only the newest index of each log group, so every directory rename
raised the index that all earlier barriers required.

**Fix.** A barrier requires the first recorded index that covers it. Each group keeps 256 indexes. Beyond that, one is removed so that the gaps
stay proportional to their age. Its barriers then require the next index, which is higher and therefore safe.

**Rejected, and not built.** An index for each renamed directory and group is exact, but takes up to 16 KiB per directory. Removing the oldest index
would bring the bug back for all directories once a replica lags by 256 renames.

**Tests.** `a_rename_restricts_stale_opens_only_below_its_own_directory` fails without the fix.
`indexes_are_bounded_and_cover_each_barrier_within_a_tenth_of_its_age` checks the spacing over 50,000 renames.

**Cost.** Up to 4 KiB per log group in the root group's state. The snapshot chunk of the indexes changes, which no release has written.
After more than 256 renames, a replica may need the commits up to a slightly later rename than the directory's own.

**A regression,** which an independent test of this fix found: after `node recover`, a barrier kept an index of the lost log for good, where the next rename
used to replace it. A new index now replaces all higher ones, and `node recover` records one. The test is `a_barrier_needs_no_index_that_a_recovery_has_lost`.
