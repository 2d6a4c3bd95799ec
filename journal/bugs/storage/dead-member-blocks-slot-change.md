# A member that dies while shards move is never replaced (open)

**Found by** an independent test of the operator's tools. b3dce38 has both cases too. No data is lost.

**Symptom.**

| Steps | Result | Way out |
|---|---|---|
| A seventh node joins six coded ones, and an old one dies during the moves | After nine replacement timeouts, 5 of 7 coded groups still had it, 73 of 96 pieces lacked a shard, and `node remove` waited | `node remove --lost` |
| Two nodes join six, an old one is removed during the moves, and its successor dies and is declared lost | 3 or 4 of 8 groups kept the lost node, and the removal waited | `node activate`, and a new removal |

**Cause.** A circular wait. The only spare node is the former holder of another slot, so `may_take_slot` refuses it until the change is complete.
`list_required_members` makes the change wait for the dead member, unless all holders of its slot are lost.

**Fixes considered,** none of which was built, because each risks more than the missing shard:

| Fix | Why not |
|---|---|
| Complete a change without a member that is down | It may return without a restart, and then count as intact for epochs whose pieces it lacks. That changes I8 and its model, and members of an earlier release would disagree about who completes the change |
| Let the former holder take the other slot at once | It would overwrite shards that the change still needs |
| Give a draining node its slot back | b3dce38 ignores `ReplaceMember` for a node that is not active, so it needs a feature level, and it solves only the second case |

**Tests.** `a_member_that_dies_during_a_change_is_replaced_by_a_former_holder` and `a_removal_ends_although_its_successor_is_lost_during_a_change` are expected to fail.
`a_member_that_dies_during_a_change_is_replaced_once_it_is_declared_lost` and `a_removal_whose_successor_is_lost_can_be_cancelled_and_repeated` cover the ways out, which `crates/storage-service/README.md` describes.

**Cost.** Until an operator acts, the pieces of those groups survive one more loss instead of two, and `/health/ready` fails.
