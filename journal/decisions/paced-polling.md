# Paced polling, and the limit of one machine

## Problem

One machine carried 15,000 to 25,000 writes/s at a p99 of 10 ms, against a target of 50,000. All runs used the load of the scoreboard's row D1
(`bench forecast`, 3,000 clients in 12 processes, 3 log and 12 storage nodes in `/dev/shm`, skewed offsets) on otherwise idle 32-core AMD EPYC VMs,
with 3 or 4 s per rate and, except for the profile, no link-time optimization. CPU time is in µs per write. Each table is from one VM.

## Where the time goes

A write is 4.7 requests: 3.7 uploads and a commit. A profile at 30,000 writes/s (ef832a1e) has 810 µs:

| | Clients | Storage | Log |
|---|---|---|---|
| Sending through TCP, which includes the receiver's softirq and wakeup | 100 | 72 | 23 |
| Receiving | 14 | 23 | 4 |
| TLS and its copies | 60 | 50 | 6 |
| The write to tmpfs | | 29 | 4 |
| Index, sealing of volumes and reclamation | | 35 | |
| Raft and history | | | 35 |
| Everything else | 138 | 171 | 51 |

About 100 µs of the total wake and switch threads. No function of piecelog has much more than 1%.

**The prototype does not reach the target either.** It has no index, reads, reclamation or state machine, and one thread as its log. With rustls, the same
numbers of nodes and clients, and a polling interval of 500 µs, it took 500 to 540 µs per write (clients 205 to 244, storage 236 to 288). Its p99 was 101 ms at 30,000/s,
and it fell behind at 50,000/s, in single runs. piecelog takes 740 µs at its peak. 50,000 writes/s with a fifth of the cores idle allow 510 µs, so
the target needs fewer requests per write, which costs disk space or log bandwidth, or another machine.

## Why the p99 passes 10 ms

Temporary timers gave these p50 and p99 in ms, with paced polling:

| | Late start in the client | Upload | Of that, in the node | Commit | Of that, in the node | Whole write |
|---|---|---|---|---|---|---|
| 15,000/s | 0.1, 1.6 | 1.6, 4.7 | 0.6, 2.5 | 3.1, 5.8 | 2.4, 4.5 | 4.7, 9.3 |
| 28,000/s | 0.2, 1.9 | 2.8, 6.6 | 0.9, 4.5 | 4.5, 9.5 | 3.0, 7.0 | 7.1, 14.0 |

The cause is queueing in every stage, on top of the deliberate waits for batches. At 28,000/s, each of the benchmark's 12 threads is 75% busy, and threads wait for a core
for 210 µs per write. Page faults are below 0.2 per write.

## Changes

**A request loop sleeps until 500 µs after its last wakeup, while most of its requests wait for a batch anyway.** Senders then wake nobody. The store and the log report
such requests, so a lone writer and loads of reads never wait. Three alternating runs of 5e336638 and b308843d:

| | Servers | Clients | p50, ms | p99, ms |
|---|---|---|---|---|
| 15,000/s, before | 653 to 664 | 410 to 415 | 4.0 to 4.1 | 8.8 to 8.9 |
| After | 616 to 628 | 368 to 376 | 4.6 to 4.7 | 8.8 to 9.2 |
| 25,000/s, before | 541 to 543 | 347 to 350 | 5.2 to 5.5 | 10.2 to 10.6 |
| After | 495 to 513 | 314 to 325 | 5.7 to 5.9 | 10.0 to 10.9 |
| 30,000/s, before | 496 to 506 | 316 to 317 | 6.4 to 7.0 | 14.0 to 16.5 |
| After | 483 to 493 | 305 to 310 | 6.7 to 7.0 | 12.8 to 14.0 |

**A log entry starts after 1 ms if six commits wait.** Always 1 ms gave a p99 of 8.4 ms at 25,000/s, but took 40 µs more at 15,000/s. Two alternating runs:

| | 15,000/s: p99, log CPU | 25,000/s | 30,000/s |
|---|---|---|---|
| 2 ms | 8.9, 8.6; 158, 164 | 10.4, 9.7; 131, 132 | 15.4, 13.7; 130, 129 |
| 1 ms for six commits (kept) | 8.5, 8.2; 169, 170 | 9.2, 8.9; 153, 147 | 12.7, 11.3; 142, 141 |
| 2 ms, without huge pages in mimalloc | 9.4, 9.5; 169, 166 | 11.5, 10.5; 145, 144 | 16.0, 14.9; 135, 136 |

Without huge pages, all processes together took 2 to 8% more CPU time, on a machine with free memory.

## What failed

**Fewer loops on a machine without free cores.** Two early runs collapsed at 28,000 and 32,000/s with storage nodes at 450 to 530 µs, which suggested that loops that
wait for a core were adding more loops. b308843d let such a loop add others only after 1 s. The collapses did not recur with the old rule once the VM's memory had been
touched before the run, so that guess was probably wrong. With 80,000 writes/s offered for 8 s, in two runs:

| A loop without a core adds loops after | Writes/s | Read p99, ms |
|---|---|---|
| 50 ms, which imitates the old rule (restored) | 40,900; 38,700 | 40; 39 |
| 200 ms | 41,000; 39,800 | 83; 102 |
| 1 s, and the number falls by CPU time alone | 45,100; 45,000 | 159; 306 |

The last rule carries 13% more, but its reads miss the limit of 100 ms. In row D6, with twice the peak for 60 s, it kept 107% of the peak, stored 1.77 bytes per byte
as before, grew from 5.0 to 6.4 GB and recovered at once, with a read p99 of 476 ms.

These are single runs at 28,000 or 30,000/s. Equal runs differed by 7% in CPU time and threefold in p99.

| Attempt | Result |
|---|---|
| Writing batches on the loop instead of another thread | 44 µs less, and uploads twice as fast. Only tmpfs cannot block, so real disks would gain nothing |
| Polling every 1 ms, without the store's own pacing | 41 µs more in storage nodes, because completions started further batches |
| jemalloc; a LIFO cache per thread in front of mimalloc | No gain; 2% |
| `SCHED_BATCH`; time slices of 0.5 ms; two pool threads; polling sockets every 1,000 tasks in clients | Within the noise |
| No TLS; 300 clients | 10% less CPU time; 1% less |
| Reading fetches of 32 or more fragments on the pool | A cached scan took 2,700 instead of 2,240 µs per MiB. Its rate rose no more than that of the unfragmented file, which the change cannot affect |

## A disk that slows to a third

Six storage and three log nodes shared one disk of a busy machine, which a cgroup limited to 120 MB/s, then to 40 for 10 s, and to 120 again. 100 clients offered 900 writes/s,
or 36 MB/s. In one run, they wrote 17 MB/s during the limit and 64 MB/s after it, so the device wrote 2.4 and 2.0 bytes per byte. The backlog ended after 7 s. No call failed, and
the longest read took 0.35 s. In two such runs with three storage nodes, reads took up to 2.8 and 6.9 s and ended with the limit, for an unknown reason.
