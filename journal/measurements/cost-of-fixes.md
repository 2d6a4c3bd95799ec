# What the fixes of format version 3 cost

b3dce38 and 69b6e34 ran alternately, three times each, on one otherwise idle machine with 32 AMD EPYC cores. Each run had a new
`cluster up --nodes 6` with `PIECELOG_NODE_THREADS=4`, whose data fit in the page cache. The table has every run.

| `piecelog bench forecast` | Figure | b3dce38 | 69b6e34 |
|---|---|---|---|
| `--rate 3000 --duration 10s` | Write p99, ms | 7.05, 6.75, 6.59 | 7.18, 6.75, 6.88 |
| | Read p99, ms | 6.00, 4.30, 4.16 | 4.05, 4.15, 4.03 |
| | Median scan, ms | 273, 246, 263 | 258, 231, 269 |
| | Slowest scan, ms | 355, 381, 361 | 450, 503, 498 |
| | Reads in the first 5 s, GB/s | 3.9, 4.1, 3.9 | 4.0, 4.4, 3.3 |
| | Reads in the last 5 s, GB/s | 3.1, 3.2, 3.5 | 2.6, 2.4, 2.4 |
| `--rate 0 --readers 0 --write-size 16..4KiB --duration 8s` | Writes/s | 93,108; 94,225; 94,363 | 94,126; 95,463; 94,707 |

Writes show no cost. Reads were 16 to 31% slower in the last 5 s, and 19 to 26% in the same comparison with 594aad1.
The cause is unknown. Nine more pairs of 16 to 20 s, up to f192838, show a step after about 8 s. With `--duration 20s`, the whole run read
3.29, 2.99 and 3.33 GB/s against 2.71, 2.62 and 2.75. It is not the scrubber, which starts later, nor compaction, since `compaction_rate=0` has it too,
and nothing is read from the disk. After the step, the nodes get half as many `FetchParts` requests, unevenly, for the same CPU time.
The mount's added requests to the root group, `fsck` and the gateway's downloads were not timed.

## At c82bb01

The same method, with three alternating runs. This commit also submits direct writes from a kernel thread, for disks that hang.

| `piecelog bench forecast` | Figure | b3dce38 | c82bb01 |
|---|---|---|---|
| `--rate 3000 --duration 20s` | Write p99, ms | 7.93, 7.12, 7.54 | 7.60, 7.97, 6.94 |
| | Read p99, ms | 5.10, 4.50, 5.12 | 4.95, 4.54, 4.56 |
| | Reads, GB/s | 3.31, 3.45, 3.23 | 2.93, 2.64, 2.85 |
| `--rate 0 --readers 0 --write-size 16..4KiB --duration 8s` | Writes/s | 101,598; 96,833; 93,719 | 93,380; 88,866; 98,601 |
| The same with `--clients 1 --duration 5s` | Median write, ms | 0.65, 0.84, 0.79 | 0.76, 0.96, 0.79 |

By the medians, reads are 14% slower and small writes 4% slower. The ranges of the writes overlap.

## At 3a4d841

The same method, with three alternating runs. No run had an error or a mismatch.

| `piecelog bench forecast` | Figure | b3dce38 | 3a4d841 |
|---|---|---|---|
| `--rate 3000 --duration 20s` | Scans, GB/s | 3.2, 3.4, 3.6 | 2.8, 3.2, 3.0 |
| | Slowest scan, ms | 505, 403, 475 | 637, 599, 569 |
| `--rate 0 --readers 0 --write-size 16..4KiB --duration 8s` | Writes/s | 100,706; 106,462; 101,072 | 97,452; 101,662; 98,359 |
| | Write p99, ms | 5.20, 4.86, 5.21 | 5.34, 5.00, 5.45 |

By the medians, scans are 12% slower and small writes 3% slower.

## At a05817c

The same method, with three alternating runs. No run had an error or a mismatch.

| `piecelog bench forecast` | Figure | b3dce38 | a05817c |
|---|---|---|---|
| `--rate 3000 --duration 20s` | Scans, GB/s | 3.5, 3.7, 3.3 | 3.0, 3.1, 3.0 |
| | Slowest scan, ms | 495, 383, 440 | 595, 537, 630 |
| `--rate 0 --readers 0 --write-size 16..4KiB --duration 8s` | Writes/s | 101,935; 110,942; 96,591 | 100,370; 98,288; 97,406 |
| | Write p99, ms | 5.32, 4.90, 5.68 | 5.36, 5.67, 5.80 |

By the medians, scans are 14% slower and small writes 4% slower. The ranges of the writes overlap.
