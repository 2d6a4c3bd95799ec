# Overload and fairness

`past-figures.md` has the method and the figures. All runs here used 16 cores of a VM whose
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

### Where a light write waits

These runs have 100 writes/s from each of four light writers. The variants are in "Prototype paced entries, delayed
wakeups, bulk connections and disk step limits".

**On one machine with 32 cores, it waits for the disk,** which serves one request at a time. A durable write needs three
in sequence (data, inode, flush), and each waits for all queued steps. Limiting a node to one queued step, while its other
writers copy their next ones, was expected to leave the curve above. It did not. Single runs on two machines, with
an idle p99 of 1.6 to 2.2 ms for 100 B and 2.9 to 4.1 ms for 40 KB:

| Queued steps per node | p99 of 100 B; 40 KB, ms | MiB/s of 4 MiB writes | MiB/s of 330 KB writes, no light writer |
|---|---|---|---|
| No steps | 47; 73 | 1,051 | 848, 947 |
| Three of 1 MiB (kept) | 22 to 25; 34 to 38 | 929, 960 | 817, 822 |
| Two of 1 MiB, and a window for 15 ms of delay | 20; 31 | 852 | |
| One of 1 MiB | 8.8 to 10; 16 to 17 | 826, 831 | 727, 728 |
| One of 512 KiB | 9.2; 15 | 714 | |

No row is within 3 times the idle p99, and every limit takes the loss far beyond 10%. A limit that adapts to latency could
only choose among these rows. In a C probe on another disk, one queued `O_DIRECT` write of 1 MiB from huge pages kept 91% of
the rate of nine buffered steps, at a light p99 of 1.0 instead of 5.3 ms (idle: 0.8). One buffered step kept 51%. That is the
remaining candidate, but a step's readers would then find nothing in the page cache.

**On 8 cores, it waits for the CPU.** Beside 330 KB writes, disk requests had a p99 of 2 ms, the kernel's run queue
one of 7 to 13 ms for each wakeup, and the light write one of 57 ms. Beside 4 MiB writes, a tmpfs was no faster than the disk.
A time slice of 100 µs for the node's threads was within the noise.

**In the bulk writer's client, it waits for whole frames.** Yielding after each 256 KiB sent or 400 KiB received took the median of
100 B from 29 to 16 ms on 8 cores, and its p99 from 42 to 27 ms on 32, with nodes that yielded too. With 12,000 clients
and 50,000 writes/s of 2.5 KB, they then collapsed to 6,000 to 18,000/s in all nine runs, but in none of three runs without
yields. Probably each part of a Raft message waited for a round of all connections. Only a runtime with one thread yields now.
In three alternating runs on 8 cores, that takes the median from 23 to 25 ms to 15 to 19 ms. The p99 does not improve (58 to 94
against 64 to 131 ms). Without yields, the 12,000 clients had a p99 of 109 ms, of 86 ms with huge pages, and of 65 ms with
`MIMALLOC_PURGE_DELAY=10000` instead (one run each).

**On separate VMs, it waits in the network.** Three log nodes, three storage nodes and one client machine, whose link
limited bulk writes to about 210 MiB/s. The idle p99 was mostly 6 to 8 ms for 100 B and 10 to 14 ms for 40 KB. Cells are p99 in ms,
in three runs in which nodes still yielded:

| | 100 B, own client | 40 KB, own client | 40 KB, bulk client |
|---|---|---|---|
| Eight bulk clients | 38 to 53 | 96 to 799 | 1,010 to 4,370 |
| A window for 15 instead of 50 ms of delay for large pieces | 45 to 64 | 96 to 125 | 277 to 1,070 |
| `TCP_NOTSENT_LOWAT` of 128 KiB | 41 to 47 | 83 to 159 | 158 to 2,640 |
| A second connection for bulk frames (one run) | 37 | 86 | 155 |
| One bulk client (122 to 171 MiB/s) | 13 to 22 | 24 to 35 | 49 to 103 |
| The same, with 15 ms and 128 KiB (156 to 193 MiB/s) | 11 to 12 | 20 to 24 | 26 to 33 |

A limit on disk steps changed nothing there. The last row is within 3 times its idle p99, but was not tried with many
clients or on the connections of the log, so it is not enabled. The seconds in the last column fit the window for small
pieces: other uploads keep the delay above its threshold, so it shrinks to 80 KiB, which is less than 100 writes/s need.
