# The full load on 64 storage machines

The goal was 50,000 writes/s from 12,000 processes on 64 storage VMs with 3 cores. **The full run has not been
made.** The rehearsals had its load per machine: 780 writes/s per storage VM, and 80 writer processes per client VM
with 2 cores. `benchmarks/full_load.py` ran them, with relays on. Each is one run on shared AMD EPYC hosts, and none
had an error, a mismatch or an unsent write.

| Run | Size | Changes | p50, p99 in ms | Floor p99 | Peak disk, scaled to full size |
|---|---|---|---|---|---|
| 1 | 0.11, 600 s, four faults | | 12, 89 | 18 | 0.86 TB |
| 2 | 0.25, 390 s, a lost node | repair batches of 256 KiB; four extent settings | 17, 380 | | 0.69 TB |
| 3 | 0.25, 290 s, a lost node, five checkpoints | proportional steering; the first extent tuner; three hedge rules | 14, 505 | | over 0.68 TB |
| 4 | 0.25, 270 s, no fault | the new hedge rule; extents of 16 KiB, reuse at 15% | 17, 78 | 15 | 0.58 TB |

Disk usage was still growing at the end of each. Runs 3 and 4 had 8 relays per group, and replacement timeouts of
20 to 40 s were used from run 2 on. The faults planned for run 4 were started after its load had ended.

![Write latency and disk usage of run 4](../docs/images/quarter-load.png)

## Hedges sustained overloads

In run 2, a checkpoint, the release of the pins or the start of a repair raised the uploaded bytes by a factor of
3 to 4, for 4 to 10 s. Each client had a budget of 32 hedges, which is 10 s of a light writer's uploads.
Run 3 changed the rule every 30 s, and wrote a checkpoint of 630 MB in each period:

| Rule | p99 of the period, ms | Longest write, s | Writes over 60 ms |
|---|---|---|---|
| 32 losing hedges | 980; 1,300 | 3.0; 3.5 | 38,000; 43,000 |
| One per open upload (kept) | 260 | 0.9 | 21,000 |
| The same, and a least delay of 60 instead of 20 ms | 270; 270 | 1.1; 1.0 | 21,000; 19,000 |

The rule may cost some latency otherwise: the median second of those periods had a p99 of 28 ms with the old rule, and
of 33 to 38 ms with the new ones. During repair, both had 46 ms.

## Steering oscillated

In run 2, each node's upload rate alternated between 0 and twice the mean. Light clients see a closed group only at their
next poll of the map, 30 s later. With proportional weights (`balance.md`), run 3 had even rates.

## Short free extents stayed unused

Shards and copies average about 16 KB, so most dead space lay in extents below the minimum of 32 KiB. Run 2 gave its nodes
different settings. The write counts include the effect of the uneven rates.

| Least extent | Reuse at | Allocated per live byte | Device writes per MB |
|---|---|---|---|
| 32 KiB | 25% dead | 1.53 to 1.58 | 32 to 54 |
| 16 KiB | 25% | 1.30 to 1.32 | 42 to 67 |
| 8 KiB | 25% | 1.18 to 1.24 | 39 to 75 |
| 16 KiB | 15% | 1.20 to 1.26 | 56 to 73 |

The first extent tuner needed more space than the fixed 16 KiB, presumably because bursts counted as saturation.
It now decays faster (`volumes.md`). No rehearsal had that version.

## Slow relays

A client moved to another connected relay after each call that took twice its average. Alternating every 10 s in run 3,
the median second had a p99 of 38.5 ms with that and 36 ms without. The test is weak, because a client stays away from
a slow relay afterwards. "Leave only relays that fail, and prefer a connected substitute" removes the design.

## Faults

| Longest write, ms | Run 1 | 12,000 clients, 20,000 writes/s of 3 to 8 KB to one file |
|---|---|---|
| A storage machine loses power; is destroyed | 176; 243 | |
| The leader is cut off | 599 | 801 in the first second, then 2,107 |
| The leader is killed | 391 | 605 |
| The leader returns | under 250 | under 200 |

The second column had 16 storage VMs, so the log nodes were relays too. We attribute the 2.1 s to clients whose relay
was the leader itself, but have not confirmed it. Its clients started within 6.1 s, and a step of 4,000 ranks was tagged
in 0.7 to 0.9 s.

In run 3, the p99 was 30 ms before the loss of a node and 47 to 53 ms during its repair, against a target of 1.5 times.
That build did not yet limit the concurrent repair rounds.

## What limits the p99

Run 4 has 61 ms without its checkpoint. The storage VMs were 64% busy, of which the node's process took 22 points and the
hosts withheld 7. At any time, the worst storage VM lost about 27% of its CPU time, and the worst client VM 47%. The p99 of 5 s
correlates best with the former (0.68). By fifths of those intervals:

| Mean withheld CPU time, % | 6.2 | 7.5 | 8.8 | 9.7 | 11.0 |
|---|---|---|---|---|---|
| p99, ms | 43 | 49 | 61 | 69 | 75 |

Whether more storage machines would meet the target was not measured.

## 1,000 nodes in the simulator

`cargo test -p piecelog-server --test cluster scale:: -- --include-ignored --nocapture`, with one client per node:

| Per node | 30 nodes | 100 | 300 | 1,000 |
|---|---|---|---|---|
| KB sent in 5 idle seconds | 34 | 28 | 26 | 23 |
| KB while each client writes 64 KiB five times | 624 | 600 | 599 | 595 |
| Connections after that | 33 | 43 | 50 | 52 |
| KB in the 21 s until a lost node is rebuilt, of which 20 s are the timeout | 278 | 209 | 189 | 172 |
| KB for the start of the cluster | 107 | 116 | 400 | 1,184 |
| KB for the start of a client | 10 | 28 | 78 | 249 |

Four to six nodes rebuilt the shards at every size. Only the starts grow, because they fetch the whole map.
