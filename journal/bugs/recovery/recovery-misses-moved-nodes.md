# `node recover` and `node remove --lost` did not reach nodes that had moved

**Found by** an independent test of the operator's tools.

**Symptom.** After a survivor's disk had moved to another address, both commands exited with 3, and the cluster stayed unavailable.

**Cause.** They called the addresses of the cluster map, which only a root leader can change.

**Fix.** Both also look for each node's identity at the seeds. So does `status`, which called such a node down, while the root group has no leader.

**Tests.** `a_recovery_finds_a_survivor_at_a_new_address` and `a_declaration_of_loss_reaches_copies_at_new_addresses`.

**Cost.** One connection attempt per seed and node.
