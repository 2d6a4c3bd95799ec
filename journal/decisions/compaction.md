# Compaction

[One rule](compaction-rule.md) has since replaced the budget, the ranking and the idle mode below.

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

### Second attempt, for cold scans

With parallel cold reads, a fragmented scan reached 41 to 44% of an unfragmented one. That is the
disk's limit: it reads 1 MiB in 0.78 ms and does about 105,000 small reads a second, so 110 fragments
per MiB permit 43%. Only fewer fragments help. In "Pack small writes into deltas between images", the
leader lists the ranges of the small writes, and the worker images only those, which needs no new
message. `fragment --file-size 512MiB --rate 5000 --offsets uniform`, 16 shared cores, one run each:

| Design, budget per commit | Fragments per MiB | Cold scan | Cached scan |
|---|---|---|---|
| Images, 5 KiB | 110 | 381 MB/s, 44% | 784 MB/s, 62% |
| Deltas after 32 writes, 5 KiB | 41 | 507 MB/s, 50% | 845 MB/s, 61% |
| Images, 15 KiB | 47 | 529 MB/s, 51% | |
| Deltas after 16 writes, 10 KiB | 25 | 558 MB/s, 60% | |

No variant reaches 70%, because a reader also transfers the hidden bytes of every layer. Deltas
double the index entries of the retention window, and help only if pieces that are seconds old have
left the page cache. "Remove packed deltas again" removed them. Its message blames them for the cached
rate, wrongly: that had fallen with either design, since unfragmented scans had become faster.

The cached scan was limited by its one client thread, which spent 28% in `memmove`. It assembled eight
4 MiB windows ahead of the consumer. Assembling 256 KiB on demand keeps the copy in the CPU's cache,
and gave 81% against 62% and 73% in two runs before.

### Fewer requests per image

Overwrites above 4 KiB split an image into about 15 fetches. Bridging gaps of up to 16 KiB in a piece that
is mostly needed gave cold, skewed scans of 32 and 45%, against 40 and 46% in alternating runs, and was
dropped. The small pieces are the cost, and the node already [loads their segments whole](read-path.md#cold-reads).
The measurement evicts those every 0.5 s, so one scan loads them repeatedly. Evicting every 3 s gave 70%
against 47%, but there some scans of both files were partly cached.

The 512 MiB file understates the problem. A 2 GiB file after 10 million writes, with 20,000 writes/s continuing
and 143 fragments per MiB, gave 189 against 951 MB/s in one run, or 20%. That is below the 36% that single
requests would permit. The cause was reloading whole segments after each eviction. After one million
writes, a limit of one load per segment in 30 s gave 29, 27 and 36%, against 22, 22 and 20% in alternating runs.
No loading at all gave 32% in one run. The limit left the 512 MiB file at 44%, against 43%.

## Ranking

The score is the fetch cost saved, weighted by the square root of recent reads, or else the space
saved, per byte written. Under skewed traffic, that favors blocks which are overwritten within a
second. Scaling the score by the age of the block's last image cut the bytes written in the headline
workload from 2.29 to 2.13. The budget per byte fell from 0.25 to 0.2 in the same step, and that per
commit rose, which leaves the total unchanged for that workload.

### Space

The rule "a block stores 2.5 times its visible bytes" also favored hot blocks, which reach that
ratio again at once, while cold blocks kept their garbage for many minutes. The benefit is now the
hidden bytes times the age of the oldest visible run, which needs no memory on the leader.

A throwaway model ran the real index and scheduler with modeled segments: headline sizes, 2,000
writes/s, four 256 MiB files, 10 s retention. It was within 6% of the real runs. Each cell is bytes
written per user byte, and peak disk per retained byte.

| Policy | Skewed | Uniform |
|---|---|---|
| Ratio 2.5 | 2.06, 2.41 | 1.91, 2.36 |
| Ratio 1.5, budget 0.5 per byte | 2.62, 2.22 | 2.17, 2.30 |
| Hidden bytes times age, budget 0.5 | 1.89, 2.10 | 1.90, 2.61 |
| The same, budget 0.2, no savings (chosen) | 1.89, 2.08 | 1.88, 2.36 |
| Images of the oldest retained version, budget 0.3 | 2.02, 1.81 | 1.99, 2.04 |

- In the third row, uniformly written blocks all became due together, and the saved budget compacted
  them in periodic bursts. The budget is therefore capped at 16 MiB while no block is due.
- Images of the oldest version free their inputs at once, but leave 40 to 50% more fragments.
- Four victim policies, with or without a separate segment for large survivors, were within 0.04.
- With 2 s retention and no history, no setting met both targets for uniform offsets; the closest was
  2.15, 2.49. That would need the reclamation of parts of pieces.
- Earlier figures divided by 1.87 GB of retained bytes. That omitted what the history size retains of
  the three cooler files, and the right figure was 2.19 GB. The script now measures it.

### Write latency

`fragment` had a write p99 of 524 ms. Its measurement follows a closed loop, after which up to 512 MiB
of saved budget and an unthrottled cleaner kept the disk saturated: a repetition wrote 780 MB/s for
33 MB/s of user data, and up to 36 MiB of images were queued ahead of an fsync. A worker now takes one
block at a time, and the cleaner has a [pace](piece-store.md#cleaning-policy). Write p99 in ms with
both, in three alternating runs on 32 idle cores:

| | Before | After | Without background work |
|---|---|---|---|
| Headline, 2,000/s | 8.5, 9.0, 10.2 | 7.5, 8.1, 8.8 | 7.8, 7.0, 8.1 |
| 64 B to 8 KiB, 20,000/s, in which the cleaner was idle | 14.7, 18.3, 19.6 | 12.7, 14.4, 14.3 | 9.4, 10.5, 10.1 |

A later repetition, with a faster write path, gave ratios of 0.86 to 1.52. Writing images in steps
[did not help](write-path.md).

Whole runs on a shared machine varied more than the designs did. A temporary build therefore switched
designs every 0.7 s within one run, and traced each write and background step. Compaction overlapped 59%
of the slowest 1% of the headline writes, but only 13% of all. Cleaning, and creating, sealing and recycling
segments, stood out far less. Each cell is the p99 in ms of the median period, and of all its periods:

| | Small writes, uniform | Small writes, skewed | Headline, skewed |
|---|---|---|---|
| No compaction | 6.3, 7.0 | 6.0, 7.2 | 5.2, 7.0 |
| Three copies at once | 11.5, 12.7 | 8.2, 11.6 | 6.9, 8.6 |
| One copy at a time | 8.9, 9.3 | 9.3, 11.4 | 6.2, 6.8 |
| `sync_file_range` in steps of 128 KiB, then one fdatasync | 9.6, 13.8 | 9.9, 11.3 | 6.0, 6.9 |
| Both (chosen) | 7.8, 8.3 | 6.5, 8.9 | 5.7, 6.5 |

- On an idle machine, the four ratios of on to off fell from 1.20, 1.38, 1.28 and 1.42 to 1.02, 0.91, 1.12 and 1.16
  (medians of three alternating runs). A suspected loss in the cached scan was noise: 77 to 79%, against 66 to 94% before.
- Only in the last column did the designs write equally many images. With small writes, "both" wrote a half to two thirds as
  many as the second row, and in the middle column, "one copy" 1.8 times as many.
- Reclamation ran once a second, and a round with 40,000 pieces lasted up to 110 ms. Pauses within a round
  gave 8.1, 9.3 against 10.0, 14.6 by themselves, but would limit its rate. Rounds now become more frequent
  until each has about 1,024 pieces, and last up to 8 ms. The last two columns include that.
- Deleting a surplus segment file takes about 10 ms on ext4 with `discard`, and overlapped 3 to 39% of the
  slowest writes. Keeping files for 60 s instead of 10 cut the deletions from 1 to 0.3 a second, but exceeded
  the space bound of the store's test, and was dropped.
- An `image_lifetime` of 30 s instead of 10 cut the bytes written per small user byte from 3.5 to 2.4, and the
  peak space from 4.5 to 3.9. It raised the fragments per MiB from 159 to 254, and was dropped.

The closed loop of `fragment` alternates between 15,000 and 80,000 writes/s, with a period of 40 s. The
first guess was feedback through the cleaner, but that wrote only 0.15 bytes per user byte. Four fio
jobs that write 1 MiB and fdatasync, over 28 GB, alternate between 420 and 1,560 MiB/s with a similar
period, so the cause is probably the host of the virtual disk. One run with 1 GiB files stayed at
about 50,000.

## Idle files and their history

An image of the latest version frees nothing while the history size retains an older one, which
lasts a day. An idle file would keep all of its fragments and the image. A second, independent image
at the oldest version would still double the file. The older image therefore refers to the pieces of
the newer one wherever 256-byte chunks are equal. Comparing bytes, not piece IDs, also works when
other images lie between the two versions.

The first version still kept 11.6 MB for a 4 MiB file in the test. Blocks that were imaged just
before the file became idle looked finished and never got the older image. The leader then remembered
them, but a new leader did not, and only 8,192 fit. It now asks the index whether writes are still
visible at the older version.

Four 256 MiB files with the default history size stay at 1.37 times their retained bytes. Uniform writes of
one file size change 63% of its bytes, so a file stores its image, 0.63 for the older image, and 1 for the
writes: 2.63 for 2 retained, plus garbage. Only replacing the visible parts of the retained writes by
references to the image would remove that. It needs a new replicated command, saves at most the history
size per file for a day, and was not built.

## Pins and tags

A pinned version of 134 MB kept 201 to 246 MB, because it kept whole pieces. With images at the held version,
it keeps 134 MB. The state machine already accepted those, so only the scheduler and the worker changed.

- Only runs that no other hold and no contiguous version sees count as the gain. An image for each of a
  thousand tags that share their pieces would multiply the space.
- The image shares nothing with the latest one, unlike an idle file's older image. A hold outlives many
  images of the latest version, and would keep one of them whole.
- The task is the existing message, whose `base_version` is below the oldest contiguous version. A worker of
  an earlier release writes both images, which is correct too.

## Sixty minutes

A first pair of runs, of commit a0bf843 on 4-core VMs, was 70% busy and lost up to 10% of its CPU time to the
host. Write p99 moved between 9 and 65 ms without a trend, so the reported runs have 8 cores and record the
stolen time. Between those commits, the device's writes per user byte rose from 1.99 and 2.00 to 2.07 and 2.09.
The cause was not isolated. One guess is that faster nodes make smaller batches, which need more padding.
