# The steady state of format version 1

These figures describe the store of cleaned segments, with the busy and idle modes of compaction.

## Space and write amplification

`forecast --rate 1000 --file-size 256MiB --prefill --scan-rate 50MB --clients 64 --duration 225s`, with
20 s retention and `limits.disk_capacity=10GiB`. Both columns ran at the same time.

| | Uniform | Skewed | Target |
|---|---|---|---|
| Bytes that the piece store writes per user byte | 1.95 | 1.95 | at most 2 |
| Peak disk per retained byte | 2.48 | 2.17 | at most 2.5 |
| The same when idle, less a reserve of 256 MiB | 1.37: missed | 1.19 | at most 1.2 |
| The same after 25 s at 1,500/s on one 1 GiB file | 1.16 | 1.08 | at most 1.2 |

The device, which also takes the Raft logs and the file system's journal, wrote 2.06 bytes per user
byte. An idle file stores its last [history size](../../docs/concepts/versions.md#retention) of writes twice, which matters for small
files. With a retention of 3 s and 64 MiB files, the peak is 2.7 to 3.0, and 3.5 to 3.9 for small
writes, which misses the target. The table is from commit 31a24b3.

## Background work

Write p99 in ms, in three alternating runs of `forecast --prefill --scan-rate 50MB --clients 64
--duration 7s`. "On" has 3 s retention, a history size of 1 MiB and a warm-up of 13 or 8 s. "Off" has 1 h
retention and `limits.compaction_rate=0`, so only orphans are reclaimed and nothing is copied. The
target for the ratio is 1.25, and this build has LTO. "Off" has a warm-up of 1 s and only new segment files,
whose fsyncs are slower than those of recycled ones, so a ratio can be below 1.

| Options | Offsets | On | Off | Ratio of medians |
|---|---|---|---|---|
| `--rate 2000 --file-size 64MiB` | Uniform | 5.5, 5.2, 5.9 | 5.3, 5.8, 5.2 | 1.02 |
| | Skewed | 5.8, 5.3, 5.2 | 5.8, 5.8, 6.1 | 0.91 |
| `--rate 20000 --write-size 64..8KiB --files 1 --file-size 128MiB` | Uniform | 8.3, 8.8, 8.7 | 7.5, 7.8, 8.1 | 1.12 |
| | Skewed | 12.1, 9.3, 9.4 | 9.2, 7.5, 8.1 | 1.16 |

## Sixty minutes

`forecast --rate 1000 --file-size 96MiB --prefill --scan-rate 20MB --clients 64 --duration 60m`, with a
history size of 64 MiB and `limits.disk_capacity=4GiB`, writes 33 times each disk's capacity. Each run had its
own VM with 8 AMD EPYC vCPUs and one ext4 disk, on a shared host (commit 7c9019c, with LTO).

![Skewed offsets: disk usage, memory, fragments and latency over 60 minutes](steady-state.png)

The plot is for skewed offsets; there is another for [uniform offsets](steady-state-uniform.png).
Cells with two values compare minutes 10 to 15 with minutes 55 to 60.

| | Uniform | Skewed |
|---|---|---|
| Peak disk usage per node, MB | 2,162, 2,163 | 1,943, 1,954 |
| Peak memory of a node, MB | 302, 302 | 303, 329 |
| Fragments per MiB | 34.0, 34.3 | 26.7, 26.4 |
| Write p99 in the median second, ms | 5.6, 3.7 | 6.4, 5.4 |
| Its range over all five-minute periods | 3.7 to 11.9 | 4.2 to 8.2 |
| Its correlation, by minute, with the CPU time that the host withheld | 0.93 | 0.98 |
| Write p99 and longest write of the whole run, ms | 13.2 and 72 | 12.8 and 64 |
| Peak disk per retained byte (target 2.5) | 2.71: missed | 2.45 |
| Bytes per user byte, written by the piece store and by the device (target 2) | 1.92 and 2.07 | 1.94 and 2.09 |
