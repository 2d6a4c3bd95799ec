# What the fixes of format version 3 cost

b3dce38 and 594aad1 ran alternately, three times each, on one otherwise idle machine with 32 AMD EPYC cores. Each run had a new
`cluster up --nodes 6` with `PIECELOG_NODE_THREADS=4`, whose data fit in the page cache. The table has every run.

| `piecelog bench forecast` | Figure | b3dce38 | 594aad1 |
|---|---|---|---|
| `--rate 3000 --duration 10s` | Write p99, ms | 7.67, 6.63, 6.67 | 7.28, 6.89, 6.59 |
| | Read p99, ms | 5.01, 4.28, 4.24 | 4.55, 3.87, 4.00 |
| | Median scan, ms | 278, 265, 256 | 237, 234, 238 |
| | Slowest scan, ms | 381, 368, 333 | 439, 534, 378 |
| | Reads in the last 5 s, GB/s | 3.1, 3.4, 3.7 | 2.5, 2.5, 3.0 |
| `--rate 0 --readers 0 --write-size 16..4KiB --duration 8s` | Writes/s | 89,978; 92,419; 100,552 | 98,574; 94,851; 97,056 |

Writes show no cost. Reads were 19 to 26% slower in the last 5 s and about as fast or faster in the first; the cause is unknown.
The mount's added requests to the root group, renames, `fsck` and the gateway's downloads were not timed.
