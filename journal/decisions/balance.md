# Balancing storage nodes by bytes

**Problem.** Placement evened the numbers of groups. A cluster of three nodes has one group, so growing
it to six moved nothing, and 78 of 100 new pieces kept two copies. One client wrote to four groups for
ever, so even a large cluster could have all of its bytes in a few of them.

## The unit of movement

| Option | Result |
|---|---|
| More groups from the start | Not built. It helps no existing cluster, and no cluster with few writers. |
| Rewriting data through compaction | Not built. It cannot move pinned or tagged versions, and writes all copies to move one. |
| Relabeling pieces in the store after a split | Not built. Commit records, death queues and the store's recovery all use the label. |
| Splitting in the cluster map alone | Chosen. |

A piece keeps the ID of the group to which it was uploaded. The map replaces that group with two, and a
hash selects one. A member lists each ancestor of its group and keeps what the hash assigns to it, so the
log, reclamation and the store's format are unchanged. Each half has half the weight for new uploads.
Otherwise a node that received many small groups would receive too many writes afterwards.

The planner charges a node for its current groups, not for what it stores. It thus needs no record of the
moves in progress, and sees that a full node is assigned more than 100%. Moves may supersede an incomplete
change, because two full nodes can each block the change that would free the other.

## Growth

The model in `placement/balance_tests.rs` runs the real planner on disks that are 90% full. The cells give the
range over 1 and 50 writers, with and without coding.

| Nodes | Spread, points | Moved bytes / ideal | Splits, including those while filling |
|---|---|---|---|
| 3 to 4 | 0 | 1.00 | 4 |
| 3 to 6 | 0 | 1.00 | 1 |
| 3 to 30 | 5.6 | 1.23 | 14 |
| 6 to 7 | 5.6 to 7.7 | 0.97 to 1.13 | 1 to 10 |
| 6 to 12 | 0 to 7.2 | 0.99 to 1.01 | 0 |
| 12, and one with an eighth of their capacity | 4.7 to 7.8 | 0.94 to 1.83 | 4 to 14 |
| 900 unequal to 1,000 (2,000 writers, coded) | 7.9 | 1.20 | 317 |

A tolerance of 7 points instead of 8 doubled the splits at 1,000 nodes, raised the worst ratio to 2.1, and
moved data under steady overwrites.

## Keeping the balance without moves

The same model, with half-full disks that are overwritten five times, each time by new clients. The cells are
moved bytes per written byte, replicated / coded.

| Design | 12 nodes, 1 writer | 40 nodes, 1 writer | 40 nodes, 20 writers |
|---|---|---|---|
| Moves alone | 4.3% / 5.6% | 77% / 75% | 9.7% / 9.5% |
| Clients avoid the fuller half of the groups | 5.4% / 0 | 17% / 12% | 2.2% / 2.2% |
| The same, with a cubic score | 0.5% / 0 | 10% / 12% | 1.1% / 0.5% |
| Clients use only the emptiest groups | 0 / 0 | 0 / 0.1% | 0 / 0 |
| Clients avoid the fuller half, and choose other groups after each GiB (100 GB disks) | 0 / 0 | 0 / 0 | not run |

The first guess was that avoiding full nodes would suffice. It does not, because a client that is content with
its groups never writes to the emptiest node. Using only the emptiest groups would send every client of a large
job to a few nodes, so we chose the last design. Changing groups without steering was not measured.

On disks that are overwritten within seconds, the simulator showed a move in nearly every second. The tolerance
therefore widens by the share overwritten in the last 20 s (no longer for a lasting difference:
../bugs/storage/spread-under-overwrites.md). It also showed targets that had space by their live
bytes but not after the overhead of their store, so a target's free bytes now limit a move. A new node that
still overflowed blocked its groups for ever, until a full former member was allowed to resume its slot.

## Real processes

Single runs of a debug build on one machine.

- Three full nodes of 256 MiB, written by the release, were upgraded and joined by three more. Within 10 s they held
  42 to 47% each, and had copied 351 MiB against an ideal of 339.
- Eight nodes took 400 forecast writes a second to a file of 250 MB for 80 s. With disks of 512 MiB, they copied less than
  1 MiB of the 2,496 that they stored. With disks of 256 MiB, they copied 42 of 2,570.

## Steering oscillated

On the reference cluster, S4 fell from 17,300 to 12,500 writes/s once steering existed. After 35 s, two sets of
disks alternated between 100 and 40 MiB/s. The margin of 0.03 applied to the sum of six utilizations, so half a
point per node closed half of the groups, and the other half then overshot.

| Further condition for steering | Result |
|---|---|
| A member is 3 points above the mean | S4 17,800. In S7 at 12,000 writes/s, it closed all groups of the busiest node, other disks reached their cap, and the p99 was 2.9 s. In the model, 40 nodes drifted until data moved |
| The same, with a margin that follows the turnover | The model passed, but large disks have no turnover and so no margin |
| The utilizations differ by 2 points, or up to 10 under fast overwrites (kept) | S4 17,855, and a p99 of 26 to 29 ms at 12,000 writes/s. The model passes; with 3 or 4 points, it fails |

A closed group still gets nothing, so steering can overload other disks while it is active. Weights would be better.

## Stores that are full of overhead

In seed 0 of `growth-of-small-stores`, all six nodes end with under 3% of their space free, while pieces take 69 to 80% of it. The seed had passed until unrelated changes shifted its timing.

Truncating the unused end of each segment when it is sealed, and of a recycled one on a nearly full disk, raised the share of pieces in a store of 2 MiB from 60 to 72%, and that seed passed.
Among seeds 0 to 59, however, two others failed, against that one without the change. The truncation was therefore dropped, and seed 0 is an expected failure. Any change of timing may
make it pass and another fail. Not tried: letting the balance count each node's overhead as utilization.
