# New files went to a log group without a majority

**Found by** an independent test of the core.

**Symptom.** Once two members of a log group had been down for the replacement timeout, 4 of 16 creations ended with an unknown outcome.
Writes to the group advised an upgrade.

**Cause.** The pending replacement adds two empty hosts to the map. The choice of a group counted them as members that are up,
and they answered from their feature level of 0.

**Fix.** From format version 3, the choice counts only the recorded voters. Only a leader refuses a request for its feature level.

**Tests.** Both tests of `cluster/unavailable_group.rs` fail without the fix.

**Cost.** None. The choice is part of the state machine, so it is unchanged before `piecelog upgrade`.

**Wrong guess.** `status` also said that every healthy node waited for the two. Omitting the waits of the empty hosts changed nothing:
the nodes' storage groups did wait for them, so that stays.
