# `node recover` could not finish during a voter change, and left groups with one voter

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After two disks were lost during a drain, `node recover` demanded that a third, intact node be named as lost | A replica continued only if every other host had an empty log, and never in joint consensus with two survivors | Of the surviving hosts, the one with the most up-to-date log continues, if its membership has no quorum. The others have no committed entry that it lacks, so they rejoin with their logs |
| With one of two substitutes running, groups kept committing on one disk | The leader waited for all new voters, including the lost one | A sole voter adds the first substitute by itself |
| `status` said that a group with a sole voter refuses writes | It always required two members | It requires no more members than the group has voters |

`ReplicaStatus` could not choose the survivor, because it has the current term and not that of the last entry. The hosts
therefore exchange the reports of the restart rules.

**A stall remained** in 2 of 12 trials on real processes. In the one whose logs we kept, a learner that opened during joint
consensus never got its snapshot. By the code, `Recovery` checked for a quorum only when a peer first reported, not when the
membership changed, and under the rules for former members the removed voter's report no longer completes it. It now checks
after every report (`reports_from_a_joint_membership_count_for_the_next_one`).

**Tests.** `groups_are_recovered_at_each_stage_of_a_drain` and `the_first_substitute_becomes_a_voter_without_the_second`.

**Cost.** If a group has two survivors, both must run this release. Until the first substitute starts, a recovered group
still commits on one disk.
