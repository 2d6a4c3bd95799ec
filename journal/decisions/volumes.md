# Reuse in place

## Problem

With three copies, df28858 wrote about 5.8 bytes per user byte through its piece stores. A piece kept all of
its space while one byte was visible, so the cleaner and compaction copied data to get space back.

## Designs considered

| Design | Verdict |
|---|---|
| Segments, cleaned lazily (garbage 1) | Built and measured below. It remains for pieces of up to 4 KiB, and `min_volume_piece_bytes` selects it for all copies |
| Extent files, with descriptors in the existing segments | Two files per batch, so two fsyncs. Cleaning the descriptor of a newer piece also lets an older one reappear over reused blocks, which needs tombstones |
| A write-ahead log of allocations and frees, with checkpoints | Exact, but deletes must write, and extents and checksums live in memory: 1 GB per TB |
| Pieces packed bytewise, with a reference count per block | No padding, but a dead 4 KiB chunk of a shard would rarely free a block |
| Volumes: metadata in the same file, and a new directory before each pass (chosen) | One fsync per batch, deletes write nothing, and an index entry stays 24 bytes |

The rejected three were only reasoned about.

## Each change's gain

`scoreboard.py compare --rows S2 --rate 2000 --offsets skewed`, with three files of 200 or 256 MB, on 8-core
VMs with shared hosts; single runs. "Store" is the piece stores' bytes per user byte. The Raft logs add about
0.3 at this rate.

| | Store | Disk ratio | Of the store ratio |
|---|---|---|---|
| df28858 | 5.8 | 7.6 | |
| Lazy segments, old compaction | 4.3 | 10.8 | |
| Volumes, old compaction | 4.4 | 6.9 | |
| Lazy segments, new compaction | 3.87 | 13.3 | cleaning 0.62 |
| Volumes, new compaction | 3.55 | 8.4 | |
| And the release of chunks | 3.58 | 5.4 | images 0.12, cleaning 0.11, metadata 0.14, padding 0.14 |
| And headers in the padding, volumes from 4 KiB instead of 8 KiB | 3.41 | 5.5 | cleaning 0.04, metadata 0.04 |
| And inline small writes | 3.37 | 5.5 | |

| Variant of the sixth row | Store | Disk ratio | Device writes/s |
|---|---|---|---|
| Free extents from 32 KiB (kept) | 3.58 | 5.40 | 21,100 |
| From 16 KiB | 3.60 | 5.11 | 26,800 |
| From 4 KiB | 3.60 | 5.06 | 27,000 |

Reusing a volume at 40% dead instead of 25% raised the disk ratio from 6.9 to 7.6, and saved 0.07.

## Under a cap on IOPS

Row S4 with three copies and 900 clients, on 12 disks capped at 100 MiB/s and 1,000 IOPS, after 45 s of warm-up:

| | Writes/s | Device ratio | Disk ratio | Device writes/s |
|---|---|---|---|---|
| df28858 | 6,651 | 4.77 | 9.2, growing by 7% | 3,032 |
| Lazy segments | 9,649 | 3.27 | 15.6, growing by 21% | 3,745 |
| Volumes | 6,190 | 3.27 | 5.5, steady | 11,419 |

Volumes lose here. The segments had hardly begun to clean; at their steady ratio of 3.9, the cap allows 8,000
writes/s. They need 2.5 times the space, and cannot free a full disk without writing, so volumes were kept.

## What went wrong

- **The p99 doubled,** to 15 to 21 ms against 8 to 14 for df28858. The first guesses were the scattered writes,
  large folios and trimming. Counting discards and profiling showed none of them. Reopening and sealing a volume
  computed for milliseconds on the executor, and looked each piece up four times under the catalog's lock. A bit
  per piece replaced three lookups, the lock is released every 16 pieces, and both run on the blocking pool. On six
  VMs, the p99 fell from 14 to 21 ms to 8 to 16 ms; inline writes entered the same build.
- **A header block per batch** was expected to vanish in batching. With light clients, most batches have one piece.
- **Padding counted as garbage** made the cleaner copy nearly every small piece once.
- **Admission ignored padding,** so small pieces took the logs' reserve. The test of full disks had been limited
  to segments.
- **A kill and then a power loss** could tear both directories, because the loaded one was only in the page cache.
  Reopening now syncs first.

## Open

- Large pieces in the segments of format version 1 release no chunks until cleaning moves them.
- A 1 MiB piece in a reused volume lies in several extents. Its cold read was not measured.
