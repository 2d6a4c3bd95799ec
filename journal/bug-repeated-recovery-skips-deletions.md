# A repeated `node recover` can skip the lost deletions (open)

**Found by** an independent test of the fix that repeats them. The first command ended with exit code 3, the second rebuilt nothing, and a removed file kept its 20 MiB.

**Cause.** The command repeats deletions only in the groups that it has rebuilt, and a node reports a group only while it has one voter.

**Fix.** Not tried. The request is idempotent, so every log group could get it, but an unrelated group without a majority must then not fail the command.

**Test.** `a_repeated_recovery_deletes_the_removed_files` is expected to fail.

**Cost.** None, because nothing was changed.
