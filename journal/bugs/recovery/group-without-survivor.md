# A log group that had lost all voters blocked the cluster

**Found by** an independent test of recovery.

**Symptom.** `node recover` skipped the group and exited with 0. Quotas, the trash and the removal of its files then timed out for ever.

**Cause.** Only a surviving *voter* could found a group again, and the command ignored the groups that did not answer.

**Fix.** Once the voters are declared lost, the root group assigns other hosts as usual. The command asks those to recover, and the first founds the group empty. The reconciliation then removes its paths.
The command fails unless every log group has been reconciled.

**Cost.** None.

**Test.** `a_log_group_without_a_survivor_restarts_empty`.
