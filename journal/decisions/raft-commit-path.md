# The Raft commit path

## Problem

One file needs 500,000 commits/s in one group, from clients that cannot batch, at the latency of one
round trip and one fdatasync. Failover must take under 1 s, and load must cause no election.

## Structure

- **A driver task and an applier task per group.** With one task, a large command or a reader that holds
  the state's lock would delay heartbeats.
- **Apply before the local fsync.** raft-rs hands out only entries that are durable locally, so a leader
  with a slow disk would stall every write. The driver takes committed entries from its own log instead.
  In simulation, with operations on the leader's disk taking up to 600 s, no command takes 100 ms.
- **One record type**, "replace everything after this position". It expresses appends, conflicts, votes,
  installed snapshots and the rewrite with which an idle group releases old segments.
- **Snapshot triggers.** The first was only the size of the shared log, at twice the size of the snapshots.
  But a log group replays at about 100 ns per byte and loads a snapshot at 4, so a 150 MB snapshot allowed
  25 s of replay. Simply shrinking the budget is wrong too: each batch occupies 4 KiB, so light load would
  rewrite large snapshots every few seconds. A second trigger therefore counts the commands of each group.
  A third refreshes large snapshots slowly, so that an idle cluster returns the space of deleted files.

## Pipeline depth

`cargo bench -p piecelog-raft --bench commit -- --seconds 2 --concurrency 1,64,4096 --max-uncommitted-entries N`
on an idle 32-core AMD EPYC VM: three hosts in one process on one disk, no TLS, 48-byte commands, an
empty state machine, closed loop. Cells are the range of three runs.

| Entries in flight | Median of 1 command (µs) | 64 commands (1,000/s) | 4,096 commands (million/s) |
|---|---|---|---|
| 1 | 628 to 681 | 46 to 49 | 1.57 to 1.97 |
| 2 | 575 to 603 | 87 to 89 | 2.09 to 2.28 |
| 4 (chosen) | 615 to 646 | 89 to 97 | 2.16 to 2.24 |
| 16 | 553 to 685 | 74 to 95 | 2.02 |

With 64 MiB snapshots and 512 commands in flight it reached 522,000 to 564,000 commits/s, with p99 2.3 to
4.2 ms, p99.9 3.3 to 6.1 ms and a maximum of 13 to 18 ms.

Three concurrent 4 KiB fdatasync calls took 215 to 318 µs at the median, so one command spends about
350 µs on the round trip, system calls and thread wakeups. One worker thread per host instead of four
gave 504 to 560 µs, which shows that part of it is Tokio waking idle workers.

Wrong guess: that zero-filling segments in 1 MiB writes creates large folios which make each 4 KiB
overwrite expensive. On a shared machine, write plus fdatasync took 185 µs after 1 MiB fills, 176 µs after
4 KiB fills, and 176 µs with `O_DIRECT`.

## Failover

- Random election timeouts split the vote now and then, and a second round exceeds 1 s. Voters time out in
  a fixed order instead, 100 ms apart.
- With a 500 ms timeout, the longest write on separate machines was 851 ms after a power loss. That left
  little slack, so the timeout is 400 ms.
- raft-rs transfers leadership by draining the log first, and gives up after one election timeout. With
  400 ms added to the leader's packets, the leader kept its role, and writes took 0.9 to 1.65 s throughout.
  The request to take over now directly follows the last entry, and the target defers it until its fsync ends.
- A fixed depth makes commands wait for a whole round trip on such a network. One more entry is therefore
  allowed every 20 ms.
- Even so, the longest write took 1,396 ms, because whatever the slow leader decides reaches the others
  400 ms late. The followers now discard its messages when their delay jumps, and elect as if it were silent.
  The limit is 150 ms, with hysteresis, so that a delay near it does not discard only some messages.

## A full disk

Spare segment files are the reserve. Two versions deadlocked in simulation, both because the log consumed
the space that was freed for a snapshot: first as a new segment, and then as growth of the current one.
When space is low, the log now waits for a recycled file.
