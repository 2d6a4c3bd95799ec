# After `node recover`, a removed file kept its space

**Found by** an independent test of the operator's tools.

**Symptom.** The survivor of a log group had missed a removal. The path stayed absent, and `status` showed the space of a removed file for good.

**Cause.** The root group had finished its intent to delete the history, and nothing repeated it.

**Fix.** From format version 3, `node recover` has the root leader delete all allocated IDs of each recovered log group that have no path, hold or intent.

**Tests.** `a_recovery_deletes_exactly_the_removed_files_that_its_survivor_still_has` and `deleted_files_exclude_every_file_that_can_still_be_used`.

**Cost.** A recovery takes one commit for each range of removed IDs, and one scan of the namespace for every 1,024 ranges; not timed.
An interrupted command had [a bug of its own](repeated-recovery-skips-deletions.md).
