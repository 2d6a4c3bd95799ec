# The baseline

The baseline is the first working version, commit 0e24c22. Later versions are measured against it.

## Headline figure: about 5,000 writes/s, or a little less

`taskset -c 0-19 scripts/run_benchmarks.py 'headline --rate 5000 --scan-rate 200MB --duration 12s'` on an
idle 32-core AMD EPYC VM, with three nodes on one disk, TLS, 2 s retention and cached data.

| Runs | p99 at 5,000 writes/s |
|---|---|
| Three of 12 s | 8.3, 11.0, 12.6 ms |
| Three of 8 s | 8.6, 9.9, 12.8 ms |

Half of the runs were within 10 ms. No other rate was tried, and the runs are too short to show flat disk
usage, so a comparison should rerun both versions alternately and for longer. Other workloads: `single`
1.6 to 1.8 ms, `small` 36,000 to 38,000/s, `large` 534 to 594 MiB/s.

A later commit (47f96f8) had a p99 of 8.3 to 10.3 ms at 4,000 writes/s for 20 s on another VM. The
two were not run alternately, so that shows neither a gain nor a loss.

## Ten minutes at 20,000 writes/s

`bench forecast --rate 20000 --duration 10m --clients 2000 --files 1 --hot-share 1 --write-size 4KiB
--readers 2 --orphan-rate 0.01`, with 10 s retention. Neither run had an error or a mismatch.

| Commit and machine | Further options | Rate | Disk per node | Memory per node | Write p50, p99 |
|---|---|---|---|---|---|
| 0e24c22, 8 cores, 2 worker threads per node | `--processes 3 --file-size 128MiB --scan-rate 20MB --dashboards 2` | 19,997/s | 2.44 to 2.61 GB from minute 1 | 708 to 743 MB | 97 ms, 2,654 ms |
| be15c8f, 32 cores shared with builds | `--processes 6 --file-size 1GiB --scan-rate 100MB` | 19,999/s | 6.4 GB, 3% up in the last 4 minutes | about 800 MB | 33 ms, 135 ms |

The first attempt at be15c8f fell 14 s behind and was stopped after 110 s: its load generators competed with
a hundred compiler threads. The run above had scheduling priority.

## Buffered writes or O_DIRECT

Page allocation was 16% of a node's profile, so O_DIRECT looked promising, and on a busy machine it seemed
to double the rate of large writes. On an idle one it gained nothing. Three alternating runs of the
baseline, with and without the change in ed44b7e (which b4a1700 removes):

| Workload | Buffered, fdatasync | O_DIRECT, O_DSYNC |
|---|---|---|
| `small`, writes/s | 33,442, 36,367, 38,197 | 34,354, 34,488, 34,537 |
| `large`, MiB/s | 555, 637, 657 | 603, 651, 668 |
| `headline --rate 5000`, p99 in ms | 8.6, 9.9, 12.8 | 9.5, 10.6, 12.8 |

Buffered writes stay, because they also keep new data cached for readers and compaction. Four worker threads
instead of 32 made no difference either (36,000 to 42,000 small writes/s). io_uring was not tried.
