# One rule for compaction

A busy file had a budget of 0.2 bytes per byte plus 5 KiB per commit, and a file without a commit for 10 s had
[no limit](compaction.md). Every pause of a forecast cycle crossed that threshold. 200 overwrites of 4 KiB caused
625 MiB of device writes, and images were a third of all uploads. Most of that bought space, which
[the release of dead chunks](dead-chunks.md) now frees without a write.

An image is now written when the fetches that it saves, the index memory and the garbage finer than a chunk are
together worth its size. `crates/compactor/README.md` has the prices. There is no budget, because each price bounds its
own amplification.

## Reads

A count of reads per block would rewrite every block of the forecast load after a few scans, although its writes
undo the image within seconds. Each piece therefore collects the fetches that it has caused, and loses them when it
is overwritten. They come from read plans, so a small read of a fragmented block counts only what it fetched.

Each cell is the image bytes of all three copies per user byte, in one run of the scoreboard. S2 has a sixth of its
size and rates. The pulsed load has a quarter of its size, uniform offsets, and waits for 130 quiet seconds.

| Change | S2 skewed | S2 uniform | Pulsed |
|---|---|---|---|
| Budget and idle mode (estimate) | 1 | 1 | |
| 4 KiB per fetch; memory and space count 4 times when stable | 0.11 | 0.13 | 0.48 |
| 2.5 times instead of 4 | | | 0.19 |
| The price of a fetch in proportion to the pieces per MiB, 4 KiB at 55 | 0.10 | 0.14 | |
| In proportion to their square, 4 KiB at 85 (chosen) | 0.02 | 0.04 | 0.01 |

With the last row, the stores write 3.20, 3.22 and 3.09 bytes per user byte. The fourth row was expected to cut the
images to a quarter, for blocks of 35 pieces. Probably blocks count up to 60 before their overlaps are analyzed, and
it is those peaks that become due. With the second row, the 200 overwrites caused no image and 9.9 MiB of writes.

## Small writes

`fragment --file-size 256MiB --initial-writes 600000 --rate 5000 --offsets uniform`, on a machine with a load average
of 100, had 224 fragments per MiB when the writes ended. Its cold scan reached 27% of the unfragmented file's, and the
p99 of a 1 MiB read was 1.38 times as high when cold and 2.25 times when cached. The targets of 60% and 2 are missed.

Earlier runs needed about 25 fragments per MiB for 60%. While these writes continue, that would take an image per 25
writes, or 40 KB per write of 1.7 KB. The forecast load has more reads per write and twice those fragments, so no rule
that is based on reads can do that and leave the forecast load alone.

By the rule alone, a block that got its last image shortly before the writes ended would keep its few pieces for
ever. Each image that pays therefore earns the file one that does not. That file has 1 fragment per MiB after 60 s.
With `--rate 1`, its repeated cold scans reach 99%. Files that are written once get no image, and add 3.12 disk bytes per byte.

## Idle files

Each step of the survey skipped over all files to find the fragmented ones. It now cycles through the files that were
changed or read, and drops a file once none of its images can become due. With a million idle files, three nodes use
0.45 cores without load, against 1.7 before and 0.08 without files. The remainder was not profiled.
