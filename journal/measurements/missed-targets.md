# The targets that format version 4 misses

Each link has the command, the commit and the other runs. None of these is shown to be a limit of the hardware.

| Target | Goal | Measured |
|---|---|---|
| **[The full load](full-load.md#fourth-run)** | | |
| Write p99 | 1.5 times the network's floor: 34 ms | 802 ms, and 205 ms on quieter hosts |
| Longest write after a cut-off leader | 1 s | 0.93 s at the failover, and 2.5 s three seconds later |
| Disk; memory | Flat, at most 0.8 TB; flat | From 0.79 to 0.88 TB; 9% more on storage nodes and 29% more on log nodes in ten minutes |
| Highest rate | 200,000 writes/s, 80,000 on one file | 130,000 and 52,000 for 20 s, from 12,000 clients, at a p99 of 9.4 s |
| Start of 48,000 clients | 20 s | 26 s |
| **[One machine](format-4-speed.md#the-final-code)** | | |
| Writes/s at a p99 of 10 ms; peak | 50,000; 75,000 | 30,000; 43,900 to 47,500 |
| Server CPU per write | 400 µs | 530 to 556 µs |
| Writes/s on one disk | 9,200 | 6,000 to 8,000. The release had 8,000 |
| Device bytes per byte | 1.75 | 1.97 |
| Median write, against the release | At most 10% worse | 33% worse on a disk, and 65% in memory |
| Fragmented scan: CPU per cached MiB; cold rate | 1,200 µs; 70% | 1,920 to 2,176 µs; 59 to 61% |
| Read p99 at twice the peak | 100 ms | 118 ms |
| Longest write with a slow, and a resumed, storage node | 50 ms | 78 and 797 ms |
| Peak on [six storage machines](data-plane-on-machines.md) | 30,000 writes/s | 15,000 to 16,900, at 55002975 |
| 100,000 small writes/s | p99 10 ms | 13 to 39 ms, in one early run |
| **[Capacity](capacity.md)** | | |
| Write p99 while sealing | At most 20% more | Twice as high at 1 GB/s |
| Start of a node with 30 TB | 30 s | 38 s |
| Idle files | Ten million, 300 B each, no effect on writes | 3.8 million, 430 to 550 B, a p99 of 6.1 instead of 4.1 ms |
| Commits/s to a dense file | 200,000 | 115,000 to 158,000 |
| **[The mount](mount-beside-glusterfs.md)** | | |
| Everyday commands: time against GlusterFS, without and with `--write-back` | 1; 0.5 | 2.8; 1.3 |
| IOR and mdtest, likewise | 1; 0.5 | 1.9; 1.9 |
| Independent strided writes with the MPI-IO layer | 20 times the mount | 26 times with MPICH, and 12 with Open MPI, at 47769423 |
| **[Sites](../decisions/sites.md#measured-again-at-e641e42d)** | | |
| Rise of write p99 with 2 ms between halls | 6 ms | 6.1 to 6.4 ms |
| Sealed bytes per byte | 3 | 3.09, and 3.26 on disk |
| **[Whole cycles](format-4-speed.md#sync)** | | |
| `sync` into a store, against `put` | 80% | 65% |
| Cost of a restricted token | 3% | Under 3% for writes, and 35% for the median read |

**Not built:** durable seals, with which storage nodes could restart without the root group; direct writes of large pieces, with a cache of recent data; READDIRPLUS, which cannot save the
request for each file's status; a clone for `copy_file_range`; a shared page cache for names without a version; and an atomic restore of a tree.

**Not measured on the final code:** the failover of a log leader on one machine, bursts of small writes, the rate of a rebuild, a disk that slows to a third, the disk's own limit, and 12,000 processes that start from the mount.
