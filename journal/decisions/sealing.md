# Sealing

Every write stayed an index entry in the memory of three log replicas, and a piece in that of three or six storage nodes. With
writes of 40 KB, that is 2,400 MB of index per TB. A log group was full at 7.1 TB, and a default cluster at 57 TB: after eight hours
at 2 GB/s. An image did not help, because it still cost 308 B per MiB, and compaction never chose it for data that is written once.

## Options

| Option | Log memory per TB | Storage memory per TB | Outcome |
|---|---|---|---|
| Unsealed | 2,422 MB (measured) | 780 to 1,400 MB: 25 million pieces of 31 to 56 B | |
| Images of 1 MiB | 294 MB | 30 to 53 MB per TB and node, but 120 to 210 per TB of shards | Too much |
| The index on disk | A cache, and 1 MB for a pointer to every 64 blocks | Unchanged, unless the piece table moves to disk too | See below |
| Pieces of 64 MiB | About 2 MB | 2 to 3 MB per TB of shards | Not built. It changes the store, repair and the limit of a message, and a repair unit grows 16 times |
| Pieces of 4 MiB, and 64 blocks in one extent (chosen) | 3.35 MB (measured) | 30 to 53 MB per TB of shards | No change outside the log group and the worker |

### The index on disk

It was not built. Its figures come from the packed form of the unsealed index, which is what a disk would hold: `sealed_index --size 100GB
--piece-size 40KB --unsealed`, against `sealed_index --size 125TB`, both extrapolated.

| Per PB | Index on disk | Sealed |
|---|---|---|
| Index of one replica, compressed | 312 GB on disk | 0.9 GB on disk, 3.4 GB in memory |
| Sending an eighth of it to a new replica, at 500 MB/s | 78 s | 0.2 s |
| Pieces, each of which repair, scrubbing and reclamation handle | 25,000 million | 238 million |
| A sweep for dead chunks, on one core | 10 hours (38 s per TB) | 0.3 s |
| Cold scan, from the capacity study | 223 MiB/s | 561 MiB/s |
| A read or conditional write of cold data | One more disk read, inside `apply` for a write | No disk read |
| Bytes written for each long-lived byte of small writes | 1 | 2 |

The second write is the price of sealing. An index on disk would avoid it, but needs two new on-disk tables with their own crash recovery,
makes `apply` wait for a disk, and leaves 100 times the pieces.

## Design

**An extent is only an encoding of blocks.** The first design was a second layer beneath the blocks, with its own visibility. Every rule about
overlaps, diffs, restores and dead chunks would then have existed twice. Instead a query decodes a sealed block, a change takes it out of
its extent, and all existing code runs unchanged. The price is that a hot block keeps 80 B for each tag. A rewrite is an ordinary image, so I5 covers it,
and `SealBlocks` touches no data.

**Versions are normalized.** Blocks merge only if their versions are equal, but each has its own last write. Below the floor only holds can
distinguish versions, so each becomes the lowest after the preceding hold. Writes become pruned writes, which diffs already use. Versions above the
floor stay exact: a clone or one large write stays above it for 24 hours.

**Reference counts are virtual.** A count of 64 B for each piece of four blocks would be 15 MB per TB, more than the whole target. The unused
fourth value of the two liveness bits now means "one span". Any other use of such a piece is an assertion failure, not a miscount.

**Shared data is found by content.** Clones of earlier releases record no source, so the planner matches blocks by a hash of their entries, and
uses the reference counts to know when it has all. The state machine compares the entries again. A weaker rule, which rewrites once three quarters of
the sharers agree, would seal ensembles of perturbed clones, but can double their space. It was not built.

| Failure or wrong guess | Fix |
|---|---|
| Sealing an extent again lowered versions that the search for dead chunks was waiting for, which leaked chunks. The model found it | Sealing reports all partial blocks of the extent as changed |
| A counter in each pack made a replay of old logs differ from old snapshots | It counts only copies, from level 4 |
| Releasing a hold unsealed all of its blocks until the next round: 76 GB for the tags of 200 TB | The same step seals them again |
| "Version records expire after 24 hours" was not the whole truth: each idle file kept the first chunk of two queues, up to 28 KB | The chunk shrinks |
| An unsealed block was listed for every hold of its extent, so removing a file with many tags took quadratic work | It is listed for the holds of its own records |
| Two sparse strided writes per block became an image with an entry for each row: 4 KB of index grew to 2.1 MB. An independent test found it | No rewrite if the image would have over four ranges per replaced entry |
| Waiting 24 hours for the history of the last 256 MiB would block an eighth of the blocks of a 50 GB file that is written in random order | Those get the image of the latest version, and a base image that shares it |

## Figures

**Generated metadata**, through the real commands, planner and snapshot format, in one process and without data
(`crates/history/examples/sealed_index.rs`). With `--size 1PB --group-count 32`, on an idle machine with 32 cores, one replica of all groups took **3.36 MB
per TB charged and 4.31 resident**. A group of 31 TB had a snapshot of 26 MB, and was restored in 1.5 s. No node process has held 1 PB.

The table has single runs on a shared machine with a load average of 90 to 185, so its times are inflated. 125 TB is one of eight groups of 1 PB.

| | 125 TB, pieces of 4 MiB | 1 TB, pieces of 1 MiB | 100 GB of 40 KB, unsealed |
|---|---|---|---|
| Charged memory per TB | 3.36 MB (4.06 resident) | 6.10 MB | 2,422 MB |
| Compressed snapshot | 110 MB in 4.5 s | 2.6 MB | 31 MB |
| Restore and validation | 10.6 s | 0.6 s | 1.0 s |
| Sweep for dead chunks | 39 ms | 6 ms | 3.8 s |
| Plan of a random read of 40 KB | 5 µs | 21 µs | 18 µs |
| First overwrite of a block, 40 KB | 21 µs, 510 B | 45 µs, 442 B | 10 µs, 125 B |

The figures of a storage node are calculated from its measured 31 to 56 B per piece. Pieces of 1 MiB, from compaction or from writes of
up to 64 MiB, are sealed without a rewrite, and cost it four times as much as those of 4 MiB.

**Real data** on nine processes of one idle machine with 32 cores, with one disk and the data in the page cache. The command was
`scripts/measure_sealing.py BINARY --seal-after AGE --rate 4000 --clients 256 --processes 4 --cycles 6 --cycle-duration 5s --kept-cycles 6 --warmup 10s`,
in three alternating runs each. That is 160 MB/s, with a retention of 2 s and no history size.

| | `--seal-after 1h` | `--seal-after 3s` |
|---|---|---|
| Write p99 | 15.1, 15.3, 15.7 ms | 17.4, 17.6, 19.8 ms: 15% more in the median, and 29% in the worst run |
| Write p50 | 6.7 to 7.0 ms | 7.7 to 8.1 ms |
| CPU time of the whole run | 190 s | 222 s |
| Index after 9, 18 and 27 s | 3.8, 7.3, 10.8 MB | 2.0 MB each time, with a backlog of 134 to 191 MB |

A run of 65 cycles of 6 s at 500 writes/s, of which four were kept, had a flat index (0.3 to 0.5 MB) and flat disks (1.5 to 1.7 GB) from the first
minute. The memory of the processes rose for five minutes, to 310 MB on log nodes and 500 MB on storage nodes, and was level for the last 90 s. The
cause of that rise was not examined. Neither were the device bytes of the overwriting load, beyond a test that hot blocks get no rewrite.

**Planted bugs.** Each of the eleven in `crates/history/planted-bugs.toml` was detected, nine by the reference model and two by all eight
tested seeds of the episode `sealing`. They were switched on one at a time in a single build.
