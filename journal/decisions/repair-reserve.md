# A full cluster keeps space for repair

**Problem.** About one seed in ten of `growth-of-small-stores` and `growth-under-load` failed ([history](../bugs/tests/weakened-capacity-tests.md)).
Both were attributed to the planner. The planner was only a part of the cause.

## Writes could overcommit the cluster

A write needs 2 of 3 or 5 of 6 members. Near the end of a fill, writes therefore take the space that earlier pieces need for their last part, and clients
do the same with the space of an added node. All parts together can then need more than the capacity, which no planner can repair.

The model in `storage_placement/full_cluster_tests.rs` tracks single pieces. It fills 3 to 10 nodes, adds one, and lets the writers fill that too.
The cells are the runs, of 200, that end with missing parts or over 10 points of spread.

| Share that uploads leave free | A move for redundancy leaves 5% free | It may use all space |
|---|---|---|
| 0 | 180 | not run |
| 1% | not run | 107 |
| 2% | 129 | 14 |
| 3% (chosen) | not run | 0 |
| 4% | 36 | 1, through an error of the model |

Neither change suffices alone. The reserve costs 3% of the capacity, as the reserved blocks of ext4 do. Compaction may use it, because it frees space.

Not built: failing a write if any member answers `NoSpace`. One full disk would then stop a cluster of three nodes.

Two more faults showed in one seed of 34 with the reserve:

- After transient failures, members of a coded group had taken each other's slots. Each needed space for two shards, and none had it.
  A holder of another slot now replaces a member only if it has that space.
- A slot moved back and forth between two full nodes. A move now needs a target that can hold more of the group than the source.

## Momentary sizes are noise under fast overwrites

In seed 20, single utilizations changed by up to 30 points between two reports, and the planner made 2,200 moves in 260 s. The first guess was that steering caused
this. Without steering, the changes were as large: clients and compaction overwrite a large part of a store of 2 MiB within seconds, and each node reclaims at its own times.

While over 2% of the capacity has been overwritten in 20 s, the planner now uses each slot's mean size over 20 s, and makes no move that only evens the numbers of groups.
That replaces the widened tolerance and the mean utilizations of nodes, which followed a move only after 20 s and counted the obsolete copies of its source.

The table covers the first episode of 11 seeds, chosen for their slow convergence.

| With mean slot sizes | Moves | Longest time to balance |
|---|---|---|
| Alone | 2,534 | 80 s |
| Without moves for the numbers of groups (chosen) | 873 | 55 s |
| Also without steering | 793 | 92 s |

**The check under load changed.** Seed 20 failed the momentary check with all four combinations of these two switches. That check passed on any one of 240 samples
with a spread of 10 points, so it measured luck. `growth-under-load` now requires the same spread, by both measures, of the means of 40 consecutive samples.
The episodes without clients keep the momentary check. The former planner was not run against the new check.

An independent review rejected that replacement: the momentary check tested the released promise, and the former fault of seed 84 had means within 9 points too.
The episode now requires both checks. Seeds 0 to 3 pass, and a search of 5 minutes that began with seed 20 found no failure, because other changes had shifted the timing.
The planner has not changed since seed 20 failed, so other seeds probably still fail.
