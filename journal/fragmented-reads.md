# Fragmented reads

A cold scan of a file under small writes reached 39% of an unfragmented file's rate, against a target of 60%. Coded
fragments cost more than copies, and 300 readers of one hot range fell seconds behind.

Each run had a whole cluster and its clients on one 8-core AMD EPYC VM with one disk and TLS. The hosts took up to 35% of
the CPU time, so equal runs differ by a quarter in rate, and by a factor of three in p99. Counts of requests and bytes are stable.

- *Live* is `scoreboard.py compare --rows cold-scan --offsets uniform` with `--file-size 512MiB --initial-writes 600000
  --rate 5000`. The row's own size does not fit these disks. *Heavy* has 1 GiB, a million initial writes, 10,000/s and 40 s.
- *Static* is the median of six `piecelog read` of an evicted 512 MiB file without compaction. The *forecast* file had
  30,000 writes of 1 to 215 KB, and the *small* file 45,000 of 64 B to 8 KiB.

## Roofline

Eight threads that read at random offsets, in µs per request:

| | 4 KiB | 16 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| Disk time, in batches of 32 (2 for 1 MiB) | 8.3 | 11.1 | 18.8 | 265 |
| CPU time through the page cache | 22 | 28 | 99 | 1,385 |
| CPU time, one request at a time | 37 | 52 | 76 | 1,571 |
| CPU time with `O_DIRECT` ([why not](read-path.md#direct-reads)) | 11 | 16 | 15 | 169 |

An unfragmented live scan takes about 0.65 ms per MiB, so 60% leaves 0.43 ms, or 52 disk requests. Overwritten bytes that
the client must also receive take a part of that. A cached row costs 1.5 µs (`mincore` and `preadv2`), and one block of rows
describes 1.6 MB or more, so rows stay in the page cache. Keeping them in memory was therefore not built.

## The store

| Static: MB/s; CPU µs of all processes; disk requests, per MiB | Forecast, copies | Forecast, 6 nodes | Small, copies | Small, 6 nodes |
|---|---|---|---|---|
| df28858 (always copies) | 1,007; 4,268; 48 | 1,301; 4,365; 48 | 1,211; 3,389; 40 | 1,376; 3,721; 43 |
| Each volume and each large fragment read by itself | 713*; 4,561; 45 | 944; 5,732; 100 | 861*; 4,287; 48 | 1,356; 4,199; 45 |
| One batch per disk, and cheaper assembly in the client (kept) | 1,329; 3,154; 44 | 1,068; 5,254; 97 | 1,441; 3,320; 41 | 1,580; 3,672; 35 |
| And loading 256 KiB around 3 small misses within 0.5 s | 1,212; 3,457; 43 | 772; 6,074; 107 | 1,265; 3,457; 21 | 1,614; 3,447; 15 |

The host slowed the runs with *, whose best were 1,253 and 1,090. The store's and the client's change were not timed separately.

The last row was meant to turn the writes of a pack into one request, and does. It also read 1.87 times the coded forecast
file instead of 1.18, and each loaded page costs 5 µs. Live fell from 48% to 35%, and to 18% with 512 KiB after 2 misses.
"Remove the loading of regions with frequent misses" removed it. The loading of whole segments is gone too, because
small writes are now in packs.

A coded scan needs twice the requests, which take most of its time when six nodes share one disk.

## Deltas, the third attempt

Only fewer fragments can remove the remaining requests. [Deltas](compaction.md#images-or-packed-deltas) had lost twice, under
a fixed budget. Now a price selects them: a block gets one if its runs have on average been read more than once, and it has
11 to 32 small writes. One piece and one commit serve about ten blocks.

| | Without deltas | With deltas (kept) |
|---|---|---|
| Live | 53, 59, 62%; 48% on a slow host | 53 to 65% in ten runs of three builds, median 58% |
| Its final fragments per MiB | 74 to 103; 152 | 53 to 72 |
| Heavy | 19% (a slow host) | 39, 43%; df28858 has 39% |
| S10 at half its size and rate: image bytes; device bytes, per user byte (one run; the builds also differ otherwise) | 8.0; 18.5 | 3.6; 15.0 |
| S2 at 1,500/s: image bytes per user byte | 0.13 | 0.11 to 0.12 |

They were built for the scan, and are kept for the bytes that they save. The guess had been 20 fragments per MiB. But images
became rarer, and each write above 4 KiB splits the fetch of the image beneath it. The disk's reads fall from 22,000 to 12,000 a
second during the scans, so a longer run was expected to pass. Three of 90 s gave 59, 45 and 55%, and ended with 32, 151 and
131 fragments per MiB. The suspected cause is that of Heavy, below.

A first version gave a due image precedence, so a block that was read often got no delta. Heavy stays at 200 fragments per
MiB, probably because three workers cannot write the images that space alone makes due, and such a block gets no delta.
Giving it one while its image waits has not been tried.

None of these single runs, each with four times the blocks per task, differed enough from 53% to keep it:

| Further change | Live |
|---|---|
| None (Heavy: 40%, with 150 fragments per MiB) | 52% |
| 16 windows in flight instead of 8 | 57% |
| 8 MiB of reads per disk instead of 3 | 59% |
| Unverified fragments from 16 KiB instead of 64 | 46% |

## Against df28858

Three alternating runs each, without errors. S2 has 1,500 writes/s and files of 128 MB, and its disk usage was mostly still
growing. The scans are `fragment --file-size 512MiB --initial-writes 30000 --rate 1000 --write-size 1KB..215KB` on 6 nodes.

| | df28858 | Now |
|---|---|---|
| S2, read p99 in ms | 13.6, 6.2, 5.1 | 15.9, 8.6, 6.9 |
| On another VM, where the code before this entry gave 9.9, 10.0, 10.9 | 6.6, 10.8, 9.2 | 9.1, 6.4, 9.0 |
| On 6 nodes | 5.2, 14.9, 14.8 | 6.7, 5.6, 17.1 |
| Cached scan, MB/s | 1,537, 1,656, 1,529 | 828, 1,319, 1,216 |
| Its read p99 | 2.4, 3.8, 5.2 | 5.7, 3.2, 4.1 |
| Cold scan, MB/s | 975, 814, 624 | 430, 756, 771 |
| Its read p99 | 6.4, 6.6, 10.5 | 24.3, 14.5, 8.4 |

With one of six nodes killed, a cached scan without writes made 669 to 727 MB/s, against 751 to 1,494. Decoding copied the
three data shards that it had received. Without that, it made 748 to 1,147 against 1,190 to 1,311, with a read p99 of 2.4
to 6.6 ms against 2.3 to 5.4. The two builds did not alternate, and the estimated gain was only 7%.

## One hot range

The command is that of [the earlier attempt](bounded-log-work.md#300-readers-of-one-hot-range), at 3,000 reads/s. On an
idle machine, 5,000 writes/s already gave a p99 of 13 ms. At 20,000, the limit was the one thread that runs all 300 readers,
not the log replica.

| Change | Read p99 in ms |
|---|---|
| None | 2,630, at 2,237 reads/s |
| The replica merges inline writes that touch; the client copies without counting references | 138 |
| Sorts that detect ordered input instead of a heap; one allocation less per run | 19, 32 |

A later build alternated with the first row: 89, 64 and 48 against 1,198 to 3,179 on one VM, and 79, 133 and 121 against
4,143 to 5,059 on another, where writes also took twice as long. Sharing one resolution among readers would only have relieved the replica, and was not built.

## The space of packs

A surviving inline write keeps 4 KiB of a replicated pack, or 16 KiB of a coded one, and counted as 1 KiB. Charging each
write the worst case would rewrite append-only files, whose packs have no garbage. The survey therefore divides each stripe among
the entries that keep it, and counts half of the excess, because it does not know the scheme. By the rule, a block then
keeps at most 2.1 MiB of such garbage, and 0.85 MiB when stable. Deleting another file can create that garbage, so
the leader lists all files again every ten minutes.
