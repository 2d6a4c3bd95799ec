# A recovery hid an intact file, and charged the trash to a quota

**Found by** an independent test of recovery (`lost_removal_hides_intact_file`, `quota_charges_trash_after_recovery`).

**Symptom.** After a root recovery that had missed a removal, the file had its path, but reads gave `NotFoundError`. After a log recovery that had missed one, the file in the trash counted toward its quota.

**Cause.** The root group and the log group each hold half of these facts, and only deletions were repeated.

**Fix.** The [reconciliation](../../decisions/reconciliation.md), from feature level 5. Below that level, a recovery is applied as in format 4, so that old logs replay to the same state.
A root group with a recovery count, and a log group whose death queues have a base, request it when they reach level 5.

**Cost.** In a cluster that was ever recovered, each affected log group serves no file during one reconciliation at the end of the upgrade.

**Tests.** `a_root_recovery_lists_exactly_the_files_that_can_be_read`, `a_log_recovery_charges_each_file_to_its_quota`, and `a_recovery_at_level_4_is_reconciled_at_level_5` in `history` and `root-service`.
