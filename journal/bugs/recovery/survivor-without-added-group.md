# `node recover` left a log group without a leader for ever

**Found by** an independent test of log groups that are added online.

**Symptom.** Two log disks were lost, and the third node was restored from a copy that predated log group 2. `node recover`
reported success for groups 0 and 1. Group 2 never got a leader, and no log node became ready.

**Cause.** The recovery adopts the newest map of any node, so the group stayed in the map. Its only surviving voter had an
empty replica, and a recovery never continued from one. Earlier this needed a move of replicas after the copy.
Now groups also appear by themselves, when the index fills or a log node joins.

**Fix.** If a node is the last voter of a log group and no surviving host has any state of it, the node founds its replica again.
The ordinary recovery then continues from that state, with a new term and epoch. Storage nodes reclaim the pieces of the
lost files, as they do for other lost commits.

| Rejected option | Reason |
|---|---|
| Force the empty replica to become the only voter | Later members must receive the membership in a snapshot, and an empty replica has none |
| Remove the group from the map | Nothing would reclaim its pieces, and paths may still name its files |

**Test.** `a_survivor_from_before_the_addition_of_a_group_recovers_the_cluster`.

**Still open.** If no running node knows of the group, it leaves the map, and its pieces stay
(`the_pieces_of_a_group_that_a_recovery_has_missed_are_reclaimed`).
