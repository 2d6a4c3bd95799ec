# Utilizations stayed more than 10 points apart

**Found by** a review of the manual, which promised 10 points and allowed 33, and by the restored simulation of growth under full load
(../tests/weakened-capacity-tests.md). There were two causes.

## Overwrites widened the tolerance for ever

The tolerance for moves grew with the recently overwritten share of the capacity, because steering was expected to remove the difference.
Steering moves only the data that is overwritten. With much cold data and a small, busy file, an added node could stay 33 points behind.

**Fix.** The root leader averages each node's utilization over about 20 reports. The tolerance is not widened for two nodes whose averages
differ by more than 9 points.

**Failed attempt.** Limiting the tolerance to 9.5 points passed 99 of 100 seeds of growth. In another sweep, one cluster that overwrote 70% of its
capacity in 20 s kept moving groups for 120 s, and reached epoch 1,512. The same seed passed with the averages.

**Tests.** `overwrites_of_other_data_do_not_widen_the_spread` and `under_overwrites_only_a_lasting_difference_moves_data`.

## The slots of a coded group are not equally large

The planner charged every member for the largest slot. The last stripe of a piece fills only its first data slots, so with pieces of
20 KB, three slots have half the size of the others. One simulated cluster stayed at 30.0 against 40.3% without any load.

**Fix.** The root leader measures by how much each slot is smaller. Charging a member for what it stores would be wrong, because one that lacks
pieces would attract more. It therefore measures only members that are complete and not full, and keeps the result through changes.

That left 40 points in the model of six nodes, where every node is in every coded group and nothing can move. The score for steering now weights
each member by the size of its slot. The model ends with 6.0, 2.2, 6.8 and 6.5 points on 6, 7, 8 and 12 nodes.

**Tests.** `slots_of_unequal_size_are_balanced` and `a_member_that_lacks_pieces_is_charged_for_its_whole_slot`.

## Cost

No format or message changed. Disks that are overwritten within minutes move more data, and steering starts at 7 points at the latest instead
of 10. Neither was measured on real processes. A difference that overwrites cause can still exceed 10 points until the averages follow it.
A new root leader charges the largest slot until a group has been unchanged for 3 s.

## Later: moves that never ended

With 60% of the capacity overwritten in 20 s, 1 of 29 seeds of `growth-under-load` still moved three slots a second for 120 s. Hardly a change completed, and nodes
stored 30 to 80%. Each move begins an epoch, so the clients fetch the map and choose other groups, which invalidates the averages that caused the move. A split also
restarted the averages at a momentary size. Moves under fluctuations now come in rounds of 3 s every 15 s, and halves inherit the averages.
The test is `under_overwrites_moves_come_in_rounds`.
