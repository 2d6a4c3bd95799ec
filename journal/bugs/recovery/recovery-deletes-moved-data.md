# K66: `node recover` made storage nodes delete old data

**Found by** an independent test of the operator's tools.

**Symptom.** Data moved while the later survivor was down. After the recovery, the real holders deleted it. A revocation that the survivor had missed was undone too (K6).

**Cause.** The survivor's old map got a version above all others.

**Fix.** The survivor asks all members for the newest map, and logs it in `RecoverWithMap`. That keeps storage groups, nodes, settings and revocations. A voter change in progress returns to its origin, because the map lacks its target.

**Tests.** `a_recovery_keeps_the_moves_and_revocations_that_the_survivor_missed` in `crates/server/tests/cluster/operator_requests.rs`.

**Cost.** The command needs format version 3. Before `piecelog upgrade`, a recovery that needs it checks that all surviving nodes support it, and enables it. A node that does not answer delays the recovery by 2 s per query.
