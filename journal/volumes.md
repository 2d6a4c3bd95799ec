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

Volumes with extents of a fixed length lose here. The segments had hardly begun to clean; at their steady ratio of 3.9, the cap allows 8,000
writes/s. They need 2.5 times the space, and cannot free a full disk without writing, so volumes were kept.

## The length of extents

A throwaway model of one disk, with the forecast sizes and 100 writes per batch, gave these requests per write and
allocated bytes per live byte, for skewed offsets. Shards are a quarter as long, so their extents count four times.

| Shortest extent | In ascending order (kept) | Best fit per piece | Own volumes below 48 KiB |
|---|---|---|---|
| 16 KiB | 0.82; 1.26 | 0.76; 1.24 | 0.81; 1.26 |
| 32 KiB | 0.60; 1.35 | 0.59; 1.33 | 0.60; 1.35 |
| 64 KiB | 0.38; 1.56 | 0.45; 1.49 | 0.38; 1.58 |
| 128 KiB | 0.21; 1.98 | 0.30; 1.87 | 0.22; 1.98 |

All lie on about one curve, so the disk must choose the point. "Adapt the length of reused extents to the limit of
each disk" lengthens them while larger requests raise a saturated disk's throughput. Single runs of S4 at half size:
6 disks capped at 100 MiB/s, 450 clients, files of 500 MB, 15 s after 70 s. Cells give writes/s and the disk ratio.

| | df28858 | 32 KiB | Adapted | Roofline |
|---|---|---|---|---|
| 1,000 IOPS, three copies | 3,407; 9.9 | 2,975; 5.5 | 4,601; 6.8, growing by 5% | 4,850 |
| 1,000 IOPS, coded | | 3,592; 4.2, growing by 5% | 6,697; 5.9 | 8,800 |
| Coded | | 8,850; 3.90 | 8,846; 3.58 | 8,800 |
| Coded, uniform | | 8,389; 4.14 | 8,753; 3.89 | 8,800 |
| Three copies, uniform | | | 4,908; 5.64 | 4,850 |

That commit also opens the next volume later, and measures a volume's dead share against its data instead of its
file; those gains were not measured separately. Two faults appeared later, and these runs were not repeated:

- Prefills and checkpoints raised the length for minutes. Sequential writes no longer raise it, and it halves in
  2 s on an unloaded disk. Small batches get 8 KiB, which took 1.2 bytes per live byte at the user's load instead of 1.55.
- Six nodes on one stalled disk had a disk ratio of 4.5 instead of 3.5, probably because each lengthened its
  extents. That is open. A prototype that lengthens only near the recent peak of requests per second had 3.5 to 4.1.

## Where the time of a write goes

Single runs on an idle 32-core VM, with temporary probes. At 7,000 writes/s, three nodes write 930 MB/s in 26,000
requests/s, which is 3.8 per write. The 10 at 2,000 writes/s were the prime suspect, but smaller batches cause them.

| In ms | Median | p99 |
|---|---|---|
| A write | 4.6 | 12.9 |
| Its upload | 2.7 | 9.7 |
| A put on one node | 2.0 | 12.1 |
| A write of the Raft log | 0.6 | 2.8 |

A batch of 300 KB in 5 extents takes 0.1 ms to reach its thread, 0.18 to be copied, 0.78 in fdatasync and 0.08 to
return. The copy had a p99 of 3.4 ms in a run that created volumes, and of 0.5 to 0.8 ms in most others.

The collapses to 100 ms and more do not depend on the requests. With extents of 128 KiB, the disk fell behind at
850 MB/s in 5,300 requests/s, and with segments at 780 MB/s in 6,300. At other times it took 1,070 MB/s in 26,000.
We suspect the host's writeback. Its lower level is a roofline of 5,900 to 6,400 writes/s with three copies.
On another host, after runs of Ceph, the level was about 500 MB/s: three nodes fell behind at 6,000 writes/s, and six at
7,000 to 8,000.

| Variant | p99 in ms at 6,000; 7,000; 8,000 writes/s |
|---|---|
| None | 12.5; 13.0, 79 and 96; not run |
| Extents from 128 KiB | 111; 1,255; 1,886 |
| Segments | 25; 27; 3,549 |
| At least 1 ms between batches | 11.6; 13.9; 12.8. On six nodes at 8,000, 13.2 against 10.8 |
| fdatasync on the writer's own thread (`block_in_place`) | Saves 0.18 ms per batch; 11 to 13 at 7,000, until a collapse |
| Four executor threads instead of 32 | 10.3 at 7,000 |

Three alternating runs at 6,800 writes/s, of two intervals each, had a p99 of 11 to 186 ms before the adapted extents
and 14 to 25 ms after them, and one run of each fell behind by seconds. The target of 10 ms is missed.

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

## Faults that were first only reasoned about

Each got a test that failed before its fix.

| Fault | Fix | Not built |
|---|---|---|
| A failed fsync, a restart and a power loss tore both directories, and lost acknowledged pieces | The loaded directory is written again before any change, because an fsync skips clean pages | Remembering which volumes need that |
| The cleaner gave a stale shard a higher put number than its replacement | A move counts as a pending put | Keeping the number, which only the failed file has |
| After slots 1, 2 and 1, recovery preferred the first shard to the third, and then the second to the first | Put numbers decide between all shards | |
| A bad sector was reused, or freed for the next file | The file is scanned, evacuated, renamed, and keeps only 64 KiB around the sector | A list of bad blocks in the directory, which covers neither segments nor superblocks |

The simulated disk had stored nothing of a failed fsync. It now stores a random subset of the sectors.

Seeds 200494 and 201338 timed out while a store of 2.2 MB used 5.3 MB. That was no leak: about 75 simulated volumes of 128 KiB had
1.5 MB of metadata, the segment files took 0.8 MB, and 0.14 MB was dead. The episode now doubles the capacity in that case, unless
there is garbage. A new check at the end of every seed did find a leak: a trimmed volume whose last small pieces died was never removed.

## Restart, memory and reclamation against df28858

Three alternating runs on 4-core VMs. `measure_store DIRECTORY COUNT BYTES` ran after the guest's page cache was dropped. Its memory is
that of the whole process just after recovery, including buffers.

| Pieces | df28858: seconds; bytes per piece | Before: ratio of the times | Now |
|---|---|---|---|
| 3,000,000 of 1,000 bytes | 0.60 to 0.69; 64 to 71 | 1.2 to 1.4 | 0.55 to 0.69; 68 to 87 |
| 1,500,000 of 4,200 bytes | 0.35 to 0.39; 102 to 122 | 1.1 to 1.4 (about 2,000,000 pieces) | 0.38 to 0.49; 79 to 87 |
| 250,000 of 40,000 bytes | 0.14 to 0.18; 555 to 581 | 1.2 to 2.2 | 0.14 to 0.27; 281 |

Sorting took a third of the time, and looking each piece up before inserting it 9%. Sorting now overlaps with indexing, and the
lookup is part of the insertion; the two were not timed separately. With 10,000,000 pieces and a warm cache on a busy machine, recovery
took 3.6 and 4.1 s against 4.5 and 5.2, and 38 to 40 bytes per piece against 33 to 35. That difference is about 60 MB at 2,000,000 pieces too.

With `measure_reclamation.py orphans --rate 1000 --duration 15s --file-size 200MB`, the space of 300 MB of orphans was free 65.5 to 66.9 s after
their writer's death, against 64.9 to 66.1 s. With `removal`, df28858 ended after 2.6 to 2.8 s with 184 to 209 MB beyond its pieces. Volumes passed that
level after 1.5 s, and ended after 4.6 and 6.1 s with 85 and 67 MB (two runs).

## Open

- A suspect file is known only in memory, and is scanned only once it is sealed. In 1 of about 2,400 further seeds of its test, a bad sector
  therefore presumably damaged a second piece.
- Pieces just above 4 KiB take twice their size.
- The peak of `overwrites_reuse_space_without_moving_any_piece` was 1.54 to 1.65 over 16 seeds, around its limit of 1.6, before the length of
  reused extents became adaptive.
- Large pieces in the segments of format version 1 release no chunks until cleaning moves them.
- A 1 MiB piece in a reused volume lies in several extents. Its cold read was not measured.
