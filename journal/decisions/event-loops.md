# Event loops, and one buffer per thread

## Problem

A node ran every task on a work-stealing pool with one thread per core. A 40 KB write caused 12 context switches in storage nodes, and rustls
without its cipher took 63 µs. Each connection had 50 KB of buffers, which were cold at every request, because a client writes four times a second.

## Options

| Option | Result |
|---|---|
| A reactor of our own, as in the prototype | Not built. Tokio's single-threaded runtime runs its tasks in order, which forms batches, and writes its eventfd only while it is parked |
| A fixed loop per core | Not built. With 15 nodes on 32 cores, each loop would wake for every message |
| As many loops as the load needs, with connections that move | **Kept** |
| rustls's unbuffered interface on one buffer per thread | **Kept.** Version 0.23 still copies each record once in each direction |
| Kernel TLS | Not tried, because the test machine's kernel lacks it |

Handshakes stay on the pool, so that thousands of them delay no request.

## Measurements

`bench forecast` with 3,000 clients in 12 processes, on 3 log and 12 storage nodes in `/dev/shm`, on a 32-core AMD EPYC VM. **These are single runs of 4 s.**
Such VMs differ by a quarter, so only the rows of one table compare. CPU time is in µs per write, for all nodes of a role.

| At 15,000/s, before the store and the log changed | Storage | Log | p99, ms |
|---|---|---|---|
| Event loops (b33e2c43), two runs | 909; 794 | 373; 287 | 17.7; 14.0 |
| Also one buffer per thread | 831 | 366 | 9.1 |

The buffer's gain is within that noise. On the request loops alone, it was 349 and 320 against 294, and 258 against 221 at 30,000/s. The loops have no
figure of their own from an idle machine. On a busy one, both changes together took storage nodes from 675 to 512 µs and from 7.1 to 4.9 switches.

| With the new store and log | 25,000/s: storage, log, clients | p99, ms | 33,000/s | p99, ms |
|---|---|---|---|---|
| The first rule: double at 80% of 10 ms, shrink to 55% | 569, 168, 352 | 1,102 | 385, 126, 301 | 55 |
| Always one request loop | 408, 144, 355 | 10.1 | 358, 122, 313 | 17.8 |
| Also poll at most every 400 µs | 388, 140, 334 | 9.9 | 344, 121, 303 | 14.6 |
| The benchmark's processes too | 350, 126, 284 | 9.7 | 349, 122, 293 | 16.1 |
| Also no purging in mimalloc | 349, 127, 287 | 10.0 | 338, 119, 288 | 14.9 |

The first cell was also the machine's first run, in which the host may have had to supply memory.

**The first rule was wrong.** A loop that is 60% busy has many samples of 10 ms above 80%, so connections moved to and fro, and CPU time understates a
loop that waits for a core. The rule now needs 97% of 50 ms without parking, and shrinks to 85%. A burst therefore takes 150 ms to reach eight loops.

The polling interval saves 5% and delays a lone writer, so it needs a rule for slow clients like that of [paced commits](paced-commits.md). It was [built later](paced-polling.md).

## What stands in the way of 50,000 writes/s

In a profile at saturation, the kernel took 48% of the busy time, mostly to send, to wake other cores and to copy into tmpfs. Ciphers, checksums and copies in user
space took about 11%. The rest is flat: even functions that read one field appear, which suggests cache and TLB misses in the state of about 50,000 connections.
33,000 writes/s take 26 of the 32 cores. Fewer messages per write, or fewer connections per client, are the remaining designs.

One client's scan of a fragmented coded file became 21% slower, probably because one loop now reads and encrypts all fetches of a connection. That is not fixed.

## The limit of connections

Idle clients could keep every slot, and so lock out `status`. Slots reserved for administrators would not help where jobs use the admin token, as in a local
cluster. Always replacing the oldest client would let any reader disconnect all others. A client therefore replaces only one that has been idle for 10 s, and an administrator any.
