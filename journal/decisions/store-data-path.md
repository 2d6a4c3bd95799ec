# The data path of a storage node

## Problem

Storage nodes spent about 800 µs of CPU on a write of 40 KB, and a prototype without an index 65 to 160. A put passed five tasks and two
global locks, and at 3,000 writes/s caused 1.6 flushes per write. A cached fragment cost several futures, two timers and four system calls.

Unless stated, figures are from 32-core AMD EPYC VMs with one virtual ext4 disk, and from single runs.

## Direct writes were not built

The plan was `O_DIRECT` with a cache of recent data in user space. A C program wrote batches of scattered extents, each followed by an
fdatasync, through the page cache or with `O_DIRECT` and AIO from huge pages (1.5 s each, on a shared machine):

| Batch, writers | Buffered: MiB/s, CPU µs per batch | Direct |
|---|---|---|
| 40 KiB into written blocks, 1 | 193, 75 | 196, 67 |
| 3 × 40 KiB into written blocks, 6 | 795, 145 | 899, 146 |
| 8 × 40 KiB into written blocks, 6 | 1,303, 253 | 1,320, 255 |
| 120 KiB into preallocated blocks, 6 | 589, 268 | 588, 161 |
| 320 KiB into preallocated blocks, 6 | 1,112, 373 | 1,124, 208 |

The size of a batch matters more than the kind of write. Direct writes save 40% of the write's CPU time in new files, or 8 µs per part, and
nothing in reused ones, whose pages are still cached. A cache of our own would hold less than the page cache, could not shrink for other programs,
and would be a second copy on tmpfs. Writing zeros first, so that every block has been written, doubles the bytes of data that is written once.
Volumes therefore stay buffered. That file system had no journal; with one, a flush into preallocated blocks also commits it, for both kinds.

## Writers

| Option | Verdict |
|---|---|
| A queue and a volume per event loop | Multiplies flushes and open volumes by the number of loops. Not built |
| A thread per queue | Two more switches for a single write. Not built |
| Writes on the event loop | A disk that hangs would block it. Not built |
| Shared queues, whose writer runs on the loop of the put that finds it idle (chosen) | One hand-off per batch, for its system calls |

Puts are compared with the index once per batch, so receiving one takes only the lock of the queues.

A batch waits until about 1 ms after the previous one if the last 64 puts came from about 100 leases or more. A rule by rate would also delay
a few clients that wait for each write. With 2 ms, 15,000 writes/s in memory took 815 instead of 894 µs on all servers, at a median of 3.4
instead of 2.7 ms, and 30,000/s took 565 instead of 577 µs. That was not worth the latency.

A queue refuses uploads once its oldest put has waited for 1 s. A lower limit would make clients send data again that their windows already hold back.

With the event loops and the log's pacing, three alternating runs of the scoreboard's row D4 (`--rate 6000,8000 --warmup 8s --duration 4s`) gave at 8,000 writes/s:

| | p99, ms | CPU of all nodes, µs per write | Device bytes per user byte |
|---|---|---|---|
| Before | 12.4 to 13.6 | 1,116 to 1,152 | 1.96 |
| After | 9.9 to 10.8 | 793 to 831 | 1.94 to 1.95 |

## Reuse of volumes

At 6,000 writes/s on six nodes and one disk:

| Reuse at, extents from | p99, ms | Metadata per user byte | Disk requests/s | Disk ratio |
|---|---|---|---|---|
| 25% dead, 20 KiB (kept) | 10.0 | 0.06 | 38,400 | 2.85 |
| 45% dead, 20 KiB | 8.1 | 0.05 | 39,000 | 3.19 |
| 45% dead, 48 KiB, batches 2 ms apart | 8.3 | 0.02 | 28,700 | 3.46 |

Both alternatives take over 10% more space, and none sustained 9,000/s, which is 690 MB/s on the device. Shards and copies are 1.64 bytes per user
byte and their padding 0.09, so 1.75 for the device leaves nothing for the logs.

## Stalls

Uploads had waited for 60 to 760 ms in nodes whose disks and CPUs were not saturated. Changes of volume are not the cause: in 24,537 batches on an
overloaded machine, writers waited 0.5 s for volumes and 166 s for batches, and 25 of the 27 waits above 1 ms were for a new file, as a writer's first is.
The first use of a VM's memory was suspected too, but a new VM filled a tmpfs at 1.8 GB/s, and again at 2.0. The cause remains unknown.

## Reads

Cached fragments are now answered in one loop, with their rows from a cache. Anything else, including a checksum mismatch, takes the earlier path.
tmpfs refuses `RWF_NOWAIT`, so every read of it had gone to another thread. `mincore` stays for disks, because a read that misses can block on a disk that hangs.

One `piecelog get` of 128 MiB from six nodes, in three alternating runs. The fragmented file had 10,000 writes of 1 to 215 KiB and no compaction.
"After" includes the event loops, the new transport and the client's changes.

| | Before: node µs per MiB; MiB/s | After |
|---|---|---|
| Cached, unfragmented | 1,392 to 1,571; 1,659 to 1,804 | 1,262 to 1,375; 1,682 to 1,768 |
| Cached, fragmented | 2,763 to 2,950; 1,511 to 1,635 | 2,310 to 2,412; **1,252 to 1,287** |
| Cold, unfragmented | 3,170 to 3,422; 1,043 to 1,098 | 2,783 to 2,877; 1,127 to 1,166 |
| Cold, fragmented | 6,954 to 7,141; 626 to 681 | 7,122 to 7,790; **397 to 609** |

The targets of 1,200 µs and 70% are missed, and one client's fragmented scan is slower. The probable cause is that one thread now reads and encrypts all
fetches of a connection in turn. In a profile, sending took 17%, copies in user space 14%, `preadv2` 11% and `mincore` 7%.

Readahead now covers volumes, in regions of 1 MiB. Loading a region after 16 small misses made a cold scan of shards read 2.0 instead of 1.2 times
its size, because regions also hold parity and dead data. With 64 misses it read 1.43 times its size, as in the table. Shards are therefore no longer counted; that was not measured again.

## Memory

`limits.memory` scales the existing limits, and adds two: recovery had read up to eight open volumes of 64 MiB at once, and the index had no bound.
With 256 MiB, six nodes under 1,000 clients that wrote 100 KB to 2 MB in a closed loop peaked at 176 to 207 MiB of resident memory. In cgroups of 300 MB each, a closed loop of the forecast load killed all six storage nodes before, and none in two runs
afterwards, with peaks of 114 to 254 MiB. Data that connections
are receiving or sending is not charged.
