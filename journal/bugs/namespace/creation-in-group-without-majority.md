# New files went to a log group without a majority

**Found by** an independent test of the core.

**Symptom.** Once two members of a log group had been down for the replacement timeout, 4 of 16 creations ended with an unknown outcome.
Writes to the group advised an upgrade.

**Cause.** The pending replacement adds two empty hosts to the map. The choice of a group counted them as members that are up,
and they answered from their feature level of 0.

**Fix.** From format version 3, the choice counts only the recorded voters. Only a leader refuses a request for its feature level.

**Tests.** Both tests of `cluster/unavailable_group.rs` fail without the fix.

**Cost.** None. The choice is part of the state machine, so it is unchanged before `piecelog upgrade`.

**Before the upgrade,** the root leader instead begins no replacement in a log group without a majority, so the group gets no empty hosts.
The replacement then starts only when a member returns. `new_files_avoid_a_group_without_a_majority_at_level_2` fails without that.

**Still open** before the upgrade: a replacement that began while the group had a majority, and a group whose absent members are all declared lost. The
root leader cannot tell the latter from a recovered group, which needs its replacements. Dropping hosts needs a commit of the group itself.
`new_files_avoid_a_group_that_lost_its_majority_during_a_replacement_at_level_2` is expected to fail.

**Wrong guess.** `status` also said that every healthy node waited for the two. Omitting the waits of the empty hosts changed nothing:
the nodes' storage groups did wait for them, so that stays.
