# Overload and fairness

`docs/performance.md` has the method and the current figures. All runs here used 16 cores of a VM whose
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
