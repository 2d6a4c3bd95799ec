# The versioned index

## Problem

One file takes up to 500,000 commits a second, and every version of the last minute stays readable. A commit may cost
about 2 µs. A block can hold a million retained overwrites, and must still resolve quickly at any of them. Pruning must
release exactly what no retained version shows, without stalling commits.

All figures come from `cargo run --release -p piecelog-history --example index_benchmark`, on one core of a 32-core AMD
EPYC VM that other jobs kept fully busy. Repeats differed by up to a factor of two, so variants ran at the same time.

## Blocks: intervals instead of checkpoints

The starting design kept a run list per block, with checkpoints of what is visible. Options:

| Option | Verdict |
|---|---|
| Checkpoints | Not built. An image must rewrite later checkpoints, and each pruning pass repeats the geometry: an estimated 25 µs per write at 500 fragments per block |
| On each write, walk back through the list and subtract overlaps | Not built. Quadratic: a record of 524,288 runs in one block takes 10^11 steps |
| Give each entry the interval of versions in which it is visible | Chosen |

Geometry runs once per entry. When a block has half as many new entries as analyzed ones, both are replayed into an
extent map, and an entry whose last byte is overwritten gets its `hidden_at` version. Reads and pruning then only compare
versions. `hidden_at` needs only to be an upper bound, so analysis may be late, or skipped for a block with over 65,536
rows, without changing any read.

Hidden entries leave the list that latest-version reads scan. They arrive in order of `hidden_at`, which is the order
of pruning, and are stored in about √n batches, each sorted by version. With 1.2 million retained 4 KiB writes in one
block, resolving that block took 8.5 µs (p99 13 µs) at the latest version and 19 µs (p99 27 µs) at a random one.

A run is split at block boundaries and stored inline, at 56 bytes per block. A hierarchy of block sizes would store
large strides once, but would hide them from pruning and compaction. A limit of 4,194,304 entries per version bounds
them instead. A truncation adds one zero entry per block with data, for the same reason.

## Tables: cache misses, not geometry

I expected overlap analysis to dominate. It did not: the first version took nearly as long for 4-byte writes to one offset
(2.6 µs) as for 4 KiB writes all over one block (3.2 µs). Leases, pieces and blocks were each in a persistent
B-tree (`imbl`), and each lookup missed the cache several times.

Median and range of five runs, in µs per 4 KiB commit, without the pruning done by clock commands:

| Variant | 2 GiB file, 12,000 leases | 64 MiB file, 64 leases |
|---|---|---|
| Three B-trees | 4.10 (3.81 to 4.67) | 1.68 (1.38 to 2.23) |
| Liveness as two bits per piece in its lease; leases and blocks in pages of 64; newest result inline | 1.84 (1.71 to 2.14) | 1.40 (1.20 to 1.49) |
| Also `triomphe::Arc` (no atomic write in `make_mut`) and the next due version cached in the block | 1.77 (1.14 to 2.32) | 1.29 (1.11 to 1.47) |

The three parts of the second row were not measured separately. It also cut the resident memory of the 2 GiB case from
494 to 284 MiB, because only a piece that is not exactly one entry has a reference count. The gain of the third row is
within the noise.

Strided writes are bound by geometry instead. A write of 1,800 rows into a 2 GiB file took 258 µs (median of five, with
pruning). Stopping the bit tree's updates at the first set word, and clearing it by words, brought that to 192 µs.
The same build deferred the analysis of large commits, which only moves work.

## Large files

After 50 million random writes into a 200 GB file, and then an image of every block:

| Writes | Index before | Index after | Resident after | Snapshot load after | Commit + pruning |
|---|---|---|---|---|---|
| 40 KB, which fill the file | 1.0 GiB | 100 MiB | 639 MiB | 0.3 s | 3.5 + 6.4 µs |
| 4 KiB, which leave a third as holes | 3.5 GiB | 2.4 GiB | 3.8 GiB | 3.3 s | 3.2 + 2.0 µs |

The index sizes are the state's own estimates. The second file stayed large because images preserve holes, so each block
keeps about 90 runs, and because the history size keeps the inputs of about a quarter of the images. In the first file, a
profile of pruning showed mostly cache misses in the leases' bitmaps.

### Packed entries

An entry described by its predecessor takes about 5 bytes in an image and 15 for a write, instead of 56. Single runs with
4 KiB writes on a busy machine; the last two columns are from `scripts/measure_restart.py`, before compaction:

| Design | Snapshot before, after compaction | Pruning per commit | Node memory | Restart until all have caught up |
|---|---|---|---|---|
| Unpacked | 969, 818 MiB | 2.3 µs | | |
| Snapshots and compacted blocks are packed; any write unpacks | 735, 403 MiB | 2.8 µs | 8.8 to 9.6 GB | 11.3 to 15.1 s |
| Writes append to a packed prefix; large indexes pack cold blocks; snapshot I/O overlaps encoding | the same | 6.0 µs | 1.6 GB | 7.9 to 12.8 s |

The second design looked sufficient in the benchmark, which takes no snapshot while it commits. In a node, each first write
during a snapshot copied the block's vector at its exact size, and the append then doubled it. The third design pays for
unpacking and packing at each analysis, so it starts at 8 million entries. With link-time optimization and less load, its
pruning took 2.4 µs. In a 2 GiB file, three alternating runs gave 0.86 to 0.99 µs per commit before and 0.88 to 1.10 after,
and 21 to 24 µs against 23 to 25 for resolving a block.

Packing first made replicas diverge. `iter_suffix` returned unpacked entries backwards and packed ones forwards, and a
conditional write treats the strided writes after the first 262,144 rows of a block as contiguous. A replica from a snapshot
therefore committed a write that another refused. The property tests never have that many rows, so they now compare the
order of the entries.

After compaction the benchmark process has 1.5 GiB with 4 KiB or 64 B writes, and 1.1 GiB with 40 KB writes, where the
index is estimated at 87 MiB. The allocator probably cannot return the partly used pages.

The size of commands says little about their replay time, so a snapshot is now also due after 2.5 s of applying. At full
load, the replay still covers the time in which the next snapshot is being written.

### Pending copies

Clone, restore, truncation and records of many blocks each visited all of their blocks in one command.

| Option | Verdict |
|---|---|
| The clone shares a frozen copy of the source's blocks | Not built. An image in the source releases pieces that the frozen blocks name |
| The version appears when a background copy ends | Not built. One log entry per step would take a dense clone past 1 s |
| The version appears at once; reads follow the pending copy, and a write completes its block first | Chosen |

| Time of the command, 200 GB file | Before | After |
|---|---|---|
| Dense: clone, truncation, restore | 416 to 436, 123 to 161, 427 to 560 ms | 0.7 to 0.9, 0.6, 0.9 to 1.1 ms |
| Dense: 262,144 runs all over the file | 175 to 203 ms | 16 to 63 ms |
| Dense: 262,144 runs in 256 blocks | 21 to 24 ms | 21 to 26 ms |
| With holes, one run on a busy machine: clone, truncation, restore | 13.5, 9.3, 31.9 s | 0.4, 1.4, 0.3 ms |

The dense rows are from three and two alternating runs. A profile of the remaining time of a large record showed mostly
page faults for its 16 MB of entries.

A deferred clone may copy an image where an immediate one copied that image's inputs. Replaying an old log in the new way
could thus keep pieces that are already reclaimed. Hence the feature level, and a test that level 0 still gives the
snapshot checksums of the first release.

### Growth over time

Active leases and settled ranges had no limit, and now have one. We read the other structures for growth: results,
deaths, timers, tombstones, holds and tokens are bounded or follow the live data. An ended lease stays while one of its
pieces is live, and is not in the memory estimate. The root keeps the ID of every node that has ever left.

## Time

A commit carries no timestamp, and an idle group logs no clock commands. Stamping a version with the replicated clock
would therefore expire it early, as soon as the clock caught up. Every timeout starts at the first clock command after
its cause instead. Clock commands first carried elapsed time. That loses the time of each refused proposal, and lets two
racing proposals apply out of order, so they now carry the clock's absolute value.

I took the time between proposing and committing to be negligible. In one simulated run, a write and the clock command
after it waited 1.3 s for a majority, and the previous version expired less than its 1 s window after the write took
effect. A clock command now states how many commits the leader had applied, and starts only their windows.

## Superseded images

A quiet file that gets one byte every 20 s is compacted each time, and kept every 1 MiB image for a day. An image above
the retention floor is redundant, so the next image of the block removes it. Removing all of them would keep the oldest
retained version fragmented forever. An image therefore stays if a held version may read it, or if it will release
three times its own size. That ratio needs no timer, and keeps retained images smaller than the writes between them.

## What the tests found

- A plan that was cut inside a block went on with the rest of that block, whose runs then overwrote the first part.
  The model test failed on its first seeds.
- After a skipped analysis, visible bytes are overestimated, so even a write of the whole block never brought them to
  zero, and a deleted file leaked. Only the profile with tiny limits reached this.
- A plan over deeply overlapping runs advanced one byte per request. The model test required only some progress;
  the cluster simulation timed out.
- Conditional writes on a version that only a tag retained were wrong in both directions. An image looked like a write
  of its whole block, and a write that a restore had turned back into a hole left no trace. I had accepted the first as
  conservative, and the model test excused both; the history checker did not. Refusing such conditions would break a
  long read-modify-write under a pin. Blocks now keep the ranges of pruned writes, merged between consecutive holds.

## Charging pending copies

A clone was checked against the limit of the index but counted only as it was copied, so 450 clones of 74 MiB each were
accepted under a limit of 16 GiB. A copy now reserves its estimate at once, and the 220th is refused. A clone reserves
the whole index of its source, which is an upper bound in constant time. The same bound for a restore would refuse
the recovery of any file that fills half of the limit, so a restore extrapolates its changed blocks from up to 4,096.
