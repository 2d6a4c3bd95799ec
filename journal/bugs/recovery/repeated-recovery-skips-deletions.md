# A repeated `node recover` could skip the lost deletions and barriers

**Found by** an independent test of the fix that repeats the deletions. The first command ended with exit code 3, the second rebuilt nothing, and a removed file kept its 20 MiB.
The same step lowers the barriers of renamed directories, so stale reads below them kept needing a majority.

**Cause.** The command ran that step only for the groups that it had rebuilt, and a node reports a group only while it has one voter.

**Fix.** The step is idempotent, so it also runs for every other log group that answers within 8 s. A group without a majority does not fail the command.

**Tests.** `a_repeated_recovery_deletes_the_removed_files`, `a_repeated_recovery_lowers_the_barriers` and `a_recovery_ends_although_a_log_group_has_no_survivor`.

**Cost.** A recovery takes one commit for each range of removed IDs in the unaffected groups too, and 8 s longer if one of them does not answer.
