# The write path under load

## Problem

Three nodes on one disk made 33,000 writes of 4 KiB a second at a p99 of 14 ms, for 180 µs of CPU each,
and one write at a time took 1.5 ms. On tmpfs the same build reached only 71,000/s and 0.95 ms, so both
the disk and the software had to get cheaper.

Unless stated, figures are single runs of 3 to 6 s of `scripts/run_benchmarks.py` on 20 cores of an idle
32-core AMD EPYC VM, with the variants behind environment variables in one binary. Repeated runs differ by
about 5% in rate and 15% in p99, and machines by more, so compare only within a row.
`journal/measurements/earlier-performance.md` has the alternating runs of all changes together.

## Roofline

The virtual disk serves one request at a time. Median µs per durable write, on a shared machine, with
three writers of the given size and three of 4 KiB, each on its own file:

| | 4 KiB | 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|
| Written blocks, buffered and fdatasync | 420 | 591 | 742 | 1,904 |
| Written blocks, `O_DIRECT` and fdatasync | 370 | 662 | 768 | 1,611 |
| Written blocks, `O_DIRECT` and `O_DSYNC` | 363 | | 796 | |
| Growing file, buffered | | 1,239 | 1,451 | 3,216 |
| Growing file, `O_DIRECT` | | 1,093 | 1,415 | 2,522 |

The 4 KiB writers took almost as long as the large ones on written blocks. One writer alone took 125 to
158 µs, and three 272 to 321 µs. Traces of the scheduler and the block layer showed two more costs:

- **Waking a thread** costs the waker 25 µs and takes 50 to 80 µs. A write caused dozens of wakeups, four
  of them in sequence for each fdatasync on the blocking pool.
- **Growing files** needed 1.7 metadata writes per fdatasync, each a further round trip to the disk.

## What was kept

| Change | Workload | Without | With |
|---|---|---|---|
| An executor that wakes a thread only when tasks wait | `small`, 256 in flight | 33,600/s, p99 14.0 ms, 6.1 cores | 36,700/s, 10.2 ms, 5.7 cores |
| | `single`, with io_uring | 1.26 ms | 1.16 ms |
| `O_DIRECT` with `RWF_DSYNC` through io_uring, for the log and runs of small batches | `single` | 1.49 ms | 1.26 ms |
| | `small` | 36,700/s | 39,500/s |
| Both | `large` | 503 MiB/s, 6.1 cores | 682 MiB/s, 3.6 cores |
| `fallocate` for new segments | `small` | 33,300/s | 40,500/s |
| | `unaligned` | 5,770/s | 5,730/s |
| Overflow writers from 4 MiB instead of 512 KiB | `unaligned`, recycled files | 7,560/s, 4.0 cores | 8,250/s, 2.8 cores |
| Busy polling for up to 500 µs | `single` | 1.23 ms, 1.0 cores | 0.82 ms, 3.0 cores |
| | `small`, 384 in flight | 53,000/s, 4.5 cores | 53,500/s, 4.4 cores |

- The earlier trial of `O_DIRECT` (`../measurements/baseline.md`) gained nothing because it still blocked a pool thread:
  1.46 against 1.51 ms. Buffered writes through io_uring go to a kernel thread, and gained 6% on a shared
  machine. Only the combination removes the wakeups.
- A direct write can outlive a killed process, so recovery waits for a lock that the write's file holds.
  The first version did that only for segments. A review found that zeros for a free file need it too.
- Busy polling costs up to a core per node, so it needs 16 threads and frequent events. 100 µs gave 1.04 ms.
- The overflow limit is 2 MiB, because one writer is too few while page allocation is slow (see below).
- With fewer threads awake, a long task delays all others. Bulk deletes, comparisons and reads of many
  fragments now yield: the time in reclamation steps above 0.7 ms fell from 560 to 80 ms in a 9 s run on a
  shared machine. Its effect on the p99 was within the noise there.

The gains in the rate of `small` do not add up. They were measured with 16 clients and 256 writes in flight,
and in both the executor's and `fallocate`'s row, "without" was the first loaded run on a new machine, which
is slower (see the last section). With 8 clients, 352 writes in flight and memory that had been touched, three
alternating runs gave 48,600 to 51,200/s before all changes and 49,900 to 53,300/s after them. What holds is
30% less CPU, 15% more `unaligned` writes, 47% more `small` ones on 2 cores, and the single write. The gain of
`large` also shrank to within the range of its runs.

## What was rejected

| Design | Result |
|---|---|
| Direct writes for all batches ("Write all piece batches up to 1 MiB directly") | 7% more `unaligned` writes and a 7 to 13% lower headline median at first, but up to 9% fewer `small` ones. Once compaction and cleaning read from the disk, the headline median at 5,000/s rose from 3.4 to 17 ms within 30 s. New data would also be cold for readers. |
| One thread per node | `single` 1.10 against 1.16 ms, and 117 against 178 µs per write with Tokio's scheduler, but a node is limited to one core. The executor behaves like it under light load. A thread per core with its own shard of the store was not built: it multiplies the writers of one disk, as in the next row. |
| Overlapping batches, as three writers from 128 KiB | 37,800 against 39,500/s, with 15% more CPU. Each further request slows all others on this disk. |
| 2 or 16 Raft entries in flight instead of 4 | 50,200 and 51,900 against 48,800 to 53,000/s. |
| "Allocate the pages of a new segment in the background" | 42,900 and 45,300 against 45,000 and 38,600/s while pages were slow to allocate, and otherwise a p99 about 2 ms higher for medium writes. |
| "Write large pieces in steps while small ones use the disk" | Alternating every 2 s at 20,000 small writes/s on a shared machine, the median p99 was 14.7 against 18.3 ms with 128 KiB steps, but 7.9 against 6.9 ms with 256 KiB. |
| "Use overflow writers sooner after a slow batch" | 3,760 to 5,890 against 3,560 to 5,840 `unaligned` writes/s in four runs each, on a shared machine while pages were slow to allocate. |
| CUBIC instead of BBR; no huge pages or no purging in the allocator; a quarter of the pruning budget | Within the noise. |

Compaction was suspected of causing the tail of `small`. Without it the rate rises by 3 to 9%, and the p99
stays the same.

## Overlapping batches

Each batch waits for the previous one, so overlapping them was expected to save a third of the latency.
"Prototype overlapping batches in the log and the piece store" has the variants. Three rounds of
`small --duration 4s --warmup 1s` on an idle machine:

| Variant | Writes/s | p99, ms | Mean upload and commit, ms |
|---|---|---|---|
| None (kept) | 47,288, 52,732, 53,153 | 10.1 to 11.7 | 2.75, 2.34 |
| Four log writes and eight entries in flight | 51,039, 51,974, 55,605 | 9.9 to 11.5 | 2.84, 2.06 |
| Another task answers a batch of pieces while the next is written | 49,787, 51,687, 58,665 | 9.2 to 11.0 | 2.57, 2.34 |
| That, and the next batch is copied and written back during the fdatasync | 46,601, 47,234, 52,737 | 10.1 to 11.6 | 2.99, 2.27 |
| All of these | 47,487, 47,626, 48,310 | 11.2 to 11.6 | 3.25, 2.14 |

What one stage gains, the other loses, because both wait for one device. The remaining figures are from a
shared machine. A trace showed 10,400 requests a second: 1,800 large writes, 2,700 small ones, 2,200 writes of
metadata and 3,600 flushes. A batch of pieces spent 0.08 ms reaching its thread, 0.3 ms in `pwritev`, 1.2 to
1.7 ms in fdatasync, 0.1 ms returning and 0.2 ms answering. Three C threads that only write and fdatasync their
own files show the limit, in MiB/s over three runs:

| | New, preallocated files | Written files |
|---|---|---|
| 92 KiB, buffered | 467 to 523 | 879 to 967 |
| 372 KiB, buffered | 984 to 1,089 | 1,582 to 1,743 |
| 372 KiB, `O_DIRECT` from huge pages | 1,104 to 1,170 | 1,786 to 2,022 |

`small` writes 760 MiB/s to new files in batches of 324 KiB on average, beside three logs. Ten times Ceph's
rate would need 1,200 MiB/s before compaction.

- One flush for a node's log and pieces was not built. Linux documents only `syncfs` for several files, which
  also waits for all unrelated data. The block layer already merged 4,500 syncs a second into 3,600 flushes.
- Admitting a put took 1.3% of the executors' time, so its lock was left as it is.
- Waking a worker after 30 µs instead of 150 µs gave 47,000 and 60,900/s, and polling beside running tasks as well
  48,700 and 54,800/s, against 51,200 and 54,000/s.
- On a tmpfs, `small` made 90,600/s at a p99 of 11 ms (one run), so a faster disk alone would not suffice.

## Effects of the virtual machine

- The host supplies memory on first use, at about 4.6 ms per MB. While the page cache grows into such
  memory, `pwritev` takes longer than fdatasync: `small` made 38,800/s as the first run on a new machine,
  and 49,700/s as the second.
- With four files of 1 GiB, the headline workload at 5,000/s occupies about 20 GB. After 25 s the disk's
  throughput fell from 900 to between 500 and 700 MiB/s on two machines, and writes queued for seconds.
