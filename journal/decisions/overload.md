# Overload and fairness

`journal/measurements/earlier-performance.md` has the method and the figures. All runs here used 16 cores of a VM whose
other cores were compiling. A figure without a range is from one run.

## Problem

At twice the peak rate, release 0.1.0 kept its throughput on one machine, but every node filled its FIFO
queues. A light client on another file waited a second per write.

| Three runs each | 0.1.0 | Window of at least 2 small uploads | At least 16 (chosen) |
|---|---|---|---|
| Headline sizes: share of the peak | 93 to 98% | 86 to 103% | 90 to 92% |
| Write p99 of the other file | 810 to 1,024 ms | 111 to 123 ms | 128 to 140 ms |
| Memory of a node | 731 to 795 MB | 298 to 375 MB | 349 to 369 MB |
| 4 KiB writes: share of the peak | 91 to 134% | 72 to 94% | 91 to 102% |
| Write p99 of the other file | 678 to 1,469 ms | 114 to 153 ms | 115 to 138 ms |
| Memory of a node | 865 to 994 MB | 452 to 547 MB | 534 to 620 MB |

The first two columns ran alternately, and the third after them. The 134% shows the cost: unbounded queues
batch so well that they can exceed the closed loop's rate, and the window gives that up.

## The upload window

Each client limits its bytes in flight by the delay that it observes. Unlike a queue on the node, that also
reacts to a saturated network or CPU. Two designs on the node were considered and not built:

- Not reading a connection until there is room. Commits, reads and keepalives share the connection, and
  the slowest replica would block them.
- A fair queue per connection. It still has to receive, hold and finally refuse the whole backlog.

The first window ordered its waiters with an asynchronous mutex. Each waiter woke the next, so every upload
got its own system calls, and 4 KiB writes fell to 58% of the peak. Admitting all waiters that fit at once
gave 86%.

Two early results were faults of the measurement. 62 to 65% for headline sizes came from the first two
seconds, in which a new cluster faults in its memory. A probe of four clients at 100 writes/s each saw 2.4 s,
because that was more than a client's equal share.

## Scans

A write passes through about a dozen tasks, and in one FIFO run queue each waited for a turn of every scan.
Two classes with equal CPU shares took the write p99 beside 32 scans from 69 to 14 ms on nodes of one core,
and the scans from 3,161 to 2,740 MiB/s. On nodes of two cores, 0.1.0 had 103 and 123 ms. `stalls.md` says
why short tasks now get only a quarter.

A cold scan puts its whole prefetch into the disk's queue, ahead of every fdatasync. With three nodes on one
disk, write p99 beside a cold scan of a fragmented file was 144 ms without a limit, 140 ms with 6 MiB per node
and 66 ms with 3 MiB. A cold scan alone ran at 1,332 to 1,846 MiB/s without the limit and 1,360 to 1,527 with
it. The limit is fixed, so an array that needs more than two 1 MiB reads in flight will not be saturated.

## Small requests pass bulk ones

The target was a light writer's p99 within 3 times its idle value (2 to 4 ms) on a saturated cluster, for at
most 10% of the bulk rate. It is not met. The runs used `piecelog bench mixed` for 2.5 to 4 s on a new cluster of
three nodes, with TLS, on an otherwise idle 32-core VM with one disk. The data fit in the page cache.

### The client

A 40 KB write from a bulk writer's client had a p99 of 1,485 ms, against 61 ms from its own client. It waited in
the FIFO upload window. With separate windows for two size classes and the changes below, it took 78 ms. With
disk steps, it took 13.7 ms with only the windows, and 13.5 ms with the changes below too.

With one bulk client (`--clients 1`), the client's single thread is the limit:

| | p50 and p99 of 40 KB, ms | Bulk MiB/s |
|---|---|---|
| Before | 28, 60 | 535 |
| Two windows, and small frames first in the send queue | 30, 62 | 502 |
| Also yield after a bulk frame (chosen) | 15, 20 | 574 |
| Also `TCP_NOTSENT_LOWAT` of 128 KiB | 16, 23 | 489 |

Ordering alone gained nothing: the socket never blocked, so the writer encrypted its whole queue before the task
of the small write could run. The socket option may help on a slow link, which was not measured. A second
connection for bulk data was not built, because it doubles the handshakes of a starting job.

### The disk

The separate writers for small pieces gained little under saturation. An fdatasync queues a whole batch, so nine
bulk writers had up to 72 MiB ahead of each request of a small write or of the Raft log. Steps of 128 KiB applied
only to batches of at most 3 MiB. Rows are single runs of prototypes, before inline writes, with 100 light
writes/s. Adaptive steps aimed at a duration of twice the fastest step's plus the stated time.

| 40 KB from its own client | 4 MiB writes: p99, ms | MiB/s | 330 KB writes: p99, ms | MiB/s |
|---|---|---|---|---|
| No steps (three runs, and one) | 48 to 54 | 683, 1,057, 1,132 | 65 | 1,091 |
| Adaptive, 0.3 ms | 16 | 760 | | |
| Adaptive, 1 ms (two runs, and one) | 25, 27 | 1,026, 1,068 | 35 | 966 |
| Adaptive, 2 ms | 36 | 1,057 | | |
| 1 ms, two bulk writers per node instead of three | 23 | 965 | 25 | 961 |
| 1 ms, one bulk writer | 17 | 857 | 19 | 833 |
| 1 ms, an fdatasync for each step | 15 | 823 | | |
| 1 ms, no step starts during a small or Raft write | 14 | 779 | | |
| 2.5 ms, likewise | 22 | 900 | 19 | 898 |
| 1 ms, steps in the idle I/O priority class | 30 | 1,082 | | |
| 2.5 ms, likewise | 24 | 1,026 | 33 | 1,079 |

Pauses and flushes were expected to beat plain steps, but all variants lie near one curve: this disk needs a deep
queue for its bandwidth. With 400 light writes/s, one step of 128 KiB per node met the latency target (8 ms), at
296 instead of 894 MiB/s. Steps for batches of 100 KB pieces halved their rate, so those are still written at once.
A shard now counts with the length of its piece, since a 330 KB write was otherwise six urgent shards. Without
steps, that and the client's changes took the p99 on six nodes from 62 to 52 ms.

"Write back bulk batches in steps that keep the disk's queue short" has the adaptive steps with 1 ms. Three
alternating runs compared it, with the client's changes, to the state before. During the second and third pair the
host was overloaded, unevenly, and the idle p99 rose up to fourfold.

| p99 in ms, beside 4 MiB writes | Before | After |
|---|---|---|
| 100 B, own client | 51, 44, 51 | 18, 31, 24 |
| 40 KB, own client | 72, 71, 85 | 30, 49, 36 |
| 100 B, bulk writer's client | 52, 51, 61 | 27, 41, 27 |
| 40 KB, bulk writer's client | 1,590, 868, 1,400 | 40, 70, 41 |
| MiB/s of 4 MiB writes | 862, 1,018, 941 | 1,025, 385, 798 |
| MiB/s of 330 KB writes | 979, 820, 787 | 791, 436, 491 |

The bulk rate fell by far more than 10%. The probable cause is that the controller takes any slowness for its own
queue, and shrinks the steps when the disk needs larger ones. "Use fixed steps of 1 MiB for a backlog" removed it.
Three alternating runs with 200 light writes/s, all with the client's changes, give the steps' own effect. Cells
are the p99 of 100 B and of 40 KB from their own client.

| Steps | 4 MiB writes: p99, ms | MiB/s | 330 KB writes: p99, ms | MiB/s |
|---|---|---|---|---|
| None | 38 to 47; 60 to 72 | 849, 958, 1,002 | 33 to 44; 53 to 60 | 965, 1,004, 1,057 |
| 1 MiB (chosen) | 16 to 18; 26 to 31 | 882, 905, 980 | 23 to 24; 31 to 42 | 808, 849, 867 |
| 512 KiB | 10 to 20; 22 to 27 | 531, 765, 786 | 16 to 17; 23 to 28 | 729, 801, 807 |

Nodes with their own disks, a separate disk for the Raft log, and reused volumes were not measured.
