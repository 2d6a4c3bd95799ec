# The balance stopped above 10 points

**Found by** CI, in which `three_full_nodes_are_relieved_by_three_unequal_ones` timed out, and explained by an audit of the tests.

**Cause.** The planner knew only direct moves, to a node that is over 8 points emptier and not yet a member. A large, empty node can be in every group of the fullest, while all other
nodes are within 8 points of both. The real planner stopped like that in 29 of 4,000 random layouts, at up to 14.5 points.

**Fix.** If a plan has no other command and the spread exceeds 8 points, the planner looks for a third node that may take a slot of the fullest and give one to the emptiest. One of
the two steps spans over 4 points, and it takes that one. Each such move brings two nodes closer, so the moves end.

| Attempt | Result |
|---|---|
| The third node alone | 4,000 layouts passed. In 2 of 36,000 further ones, a move that evens the group counts undid each step, for ever |
| ... and no optional move unless both nodes stay within 8 points of all others | It also kept such moves from an added node, and one growth moved 2.18 times the ideal bytes |
| ... unless that move brings the two nodes closer (kept) | All 40,000 layouts end within 10 points |

**Cost.** No format changed. The worst growth of `added_nodes_relieve_a_full_cluster` moves 1.92 times the ideal bytes.

**Tests.** `random_nodes_relieve_a_full_cluster`. Seed 0 of `growth-of-small-stores` passes, and is no longer an expected failure.

**Not fixed.** With only the first row, 1 of 48 seeds of `growth-of-small-stores` and seed 27 of `growth-under-load` still failed. In both, no node had more than about 5% of its space free,
so no move was possible. Their disks have 1 to 4 MiB, of which the store's overhead took up to half; a node refuses a `disk_capacity` below 128 MiB.
