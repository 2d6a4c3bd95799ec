# `node recover` refused the repetition that it had asked for

**Found by** an independent test of the fix in `repeated-recovery-skips-deletions.md`.

**Symptom.** An unrelated node was down, so the command rebuilt a group and ended as incomplete. Its repetition said that a lost node answers.
A removed file stayed in its log group, and `fsck` failed on it for ever.

**Cause.** With substitutes, the group regrows within seconds, and the map forgets the lost identities. Their names then select the substitutes or nothing,
and the command returned before its last step. The earlier test drained the lost nodes, which keeps them in the map.

**Fix.** A refused command still does the idempotent last step if the root group answers, and its error says so. It keeps failing, because it cannot
be told from a command with a wrong name.

**Tests.** `a_recovery_that_names_a_forgotten_node_deletes_the_removed_files` and `a_recovery_that_names_a_running_node_deletes_the_removed_files`.

**Cost.** A refusal takes 3 s longer without a root majority. Otherwise it takes as long as that step, which waits 8 s if a log group does not answer.

**Superseded** by the [reconciliation](../../decisions/reconciliation.md), which needs no command. `an_interrupted_recovery_deletes_only_the_removed_files` replaces both tests.
