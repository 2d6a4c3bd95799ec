# Compaction

Without compaction, uniform unaligned 4 KiB writes reached 465 fragments per MiB within a minute, and
the pieces took 2.3 times the file.

## Images or packed deltas

A packed delta copies only the small visible fragments of a block into one piece above the old
image. Commit c18b01f built it: a delta after 32 writes, and an image once the block stored 1.8 times
its visible bytes. Commit 80e15f9 removed it.

`piecelog bench fragment --file-size 512MiB --rate 5000 --initial-writes 600000 --clients 32
--warmup 20s --duration 30s`, three nodes on one 8-core VM, 10 s retention, one run each. Ratios are
against an unfragmented file in the same run. "Cold" evicts the page cache every 0.5 s.

| Offsets | Design, budget per commit | Fragments per MiB | Read p99 | Scan rate | Bytes written per user byte |
|---|---|---|---|---|---|
| Uniform | Images, 3 KiB | 166 | 1.46 | 71% | 3.1 |
| Uniform | Deltas, 3 KiB | 134 | 1.43 | 62% | 2.8 |
| Uniform | Images, 10 KiB | 59 | 1.11 | 86% | 6.6 |
| Skewed | Images, 3 KiB | 87 | 1.21 | 78% | 3.7 |
| Skewed | Deltas, 3 KiB | 92 | 1.18 | 65% | 2.6 |
| Skewed | Images, 10 KiB | 38 | 1.07 | 82% | 5.0 |
| Uniform, cold | Images, 3 KiB | 167 | 2.24 | 28% | 3.3 |
| Uniform, cold | Deltas, 3 KiB | 135 | 1.74 | 29% | 2.6 |

The estimate had been six times fewer fetches with deltas. They gave a fifth fewer at best. The likely
reasons: every overwrite longer than 4 KiB splits the fetch of the image or delta beneath it, and a
reader transfers the hidden bytes of all layers. Deltas wrote less and had the better cold p99, but
missed the scan target, and need a second mechanism. Images with 5 KiB per commit were chosen.

Cold scans remain slow with either design: each small fragment is a disk read on a blocking thread.

## Ranking

The score is the fetch cost saved, weighted by the square root of recent reads, or else the space
saved, per byte written. Under skewed traffic, that favors blocks which are overwritten within a
second. Scaling the score by the age of the block's last image cut the bytes written in the headline
workload from 2.29 to 2.13. The budget per byte fell from 0.25 to 0.2 in the same step, and that per
commit rose, which leaves the total unchanged for that workload.

## Idle files and their history

An image of the latest version frees nothing while the history size retains an older one, which
lasts a day. An idle file would keep all of its fragments and the image. A second, independent image
at the oldest version would still double the file. The older image therefore refers to the pieces of
the newer one wherever 256-byte chunks are equal. Comparing bytes, not piece IDs, also works when
other images lie between the two versions.

The first version still kept 11.6 MB for a 4 MiB file in the test. Blocks that were imaged just
before the file became idle looked finished and never got the older image. The leader now remembers
them. A new leader does not, which wastes space until that history expires.
