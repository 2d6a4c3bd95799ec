# A recovery of the root group deleted intact files

**Found by** an independent test of recovery.

**Symptom.** Files that the survivor did not know were deleted from healthy log groups at once, even if the operator later recovered from a newer survivor. After a missed rename over a file, both contents were gone.

**Cause.** The recovery ordered the deletion of all skipped file IDs, pending creations and spare files, and the sole voter executed that, like the expiry of its outdated trash.

**Fix.** These IDs are now *unknown*. The reconciliation lists those that have had content, and puts them into the trash. The only voter of the root group completes no deletion and ends no tree.
Below feature level 5 the deletion of the range is still logged, but no leader of this release executes it, and level 5 takes it over.

**Options that fail.** Waiting for a second voter alone only delays the loss, because replacements start within minutes. A directory `lost+found` would keep the files for ever, also those that the lost commands had removed.

**Cost.** The files take space for 24 hours. Their paths, modes and owners are lost. No space is freed while the root group has one voter. A pending creation or spare file at level 4 is treated as before.

**Tests.** `a_root_recovery_puts_the_files_that_it_does_not_know_into_the_trash`, `the_only_voter_of_the_root_group_deletes_nothing`, `a_recovery_at_level_4_is_reconciled_at_level_5`.
