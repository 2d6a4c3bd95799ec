# The speed of format version 4

## The final code

An otherwise idle VM with 32 AMD EPYC cores and 128 GiB alternated release builds of the release (97b0e16) and aa352a97. A second such VM ran 3a02acdd alone.
Each cell lists all runs in order. All data fit in memory. No run reported an error or a wrong byte.

| Target | Result | |
|---|---|---|
| D1: 50,000 writes/s at a p99 of 10 ms | 30,000; the release has 15,000 in two of three runs | Missed |
| D2: a peak of 75,000 writes/s | 43,900 to 47,500 | Missed |
| D3: 400 µs of server CPU per write | 530 to 556 | Missed |
| D4: 9,200 writes/s (4 times Ceph) at 10 ms on one disk | 6,000, 6,000 and 8,000; the release has 8,000 in each run | Missed |
| D5: 1.75 device bytes per byte | 1.96 to 1.97 in the interval of D4 at 8,000/s | Missed |
| D6: 90% of the peak, no more bytes per write, recovery in 2 s | 120%, 1.77 before and during, 0 s after a backlog of 2 s | Met |
| D6: a read p99 of 100 ms | 118 | Missed |
| D7: 1,200 µs per MiB of a cached, fragmented scan; 700 unfragmented | 1,920 to 2,176; 1,083 to 1,217 | Missed |
| D8: a cold, fragmented scan at 70% of an unfragmented one | 59 to 61% | Missed |
| A failing storage node delays no write by more than 50 ms | At most 40 ms when paused or killed, 78 when slow, and 797 when resumed | Missed |
| Nothing gets worse by more than 10% | The median write takes 33% longer at 6,000/s on the disk, and 65% longer at 15,000/s in memory | Missed |

### Writes

```sh
measure() { scripts/scoreboard.py compare BINARY --offsets skewed --repeats 1 --rows "$@"; }
measure D1 --rate 15000,20000,25000,30000 --warmup 6s
measure D2 --warmup 6s
measure D4 --rate 6000,8000 --warmup 8s --duration 4s
```

Both binaries ran under the scripts of aa352a97. D3 is the interval of D1 at 15,000/s.

| | Release | aa352a97 |
|---|---|---|
| D1: p99 at 15,000/s, ms | 14.2, 6.3, 7.7 | 6.5, 6.5, 6.3 |
| 20,000/s | 42.7, 11.4, 12.2 | 7.5, 7.4, 7.1 |
| 25,000/s | 39.5, 17.7, 20.5 | 8.6, 8.4, 7.9 |
| 30,000/s | 533, 161, 45.1 | 9.99, 9.55, 9.26 |
| p50 at 15,000/s, ms | 2.79, 2.24, 2.40 | 3.96, 4.00, 3.88 |
| p50 at 30,000/s | 28.7, 10.8, 13.4 | 5.33, 5.24, 5.02 |
| D2: peak writes/s | 37,788, 38,217, 35,310 | 43,927, 44,344, 47,503 |
| Read p99 at the peak, ms | 40.5, 43.9, 38.1 | 34.0, 31.0, 35.1 |
| Server CPU per write at the peak, µs | 549, 546, 576 | 442, 438, 412 |
| D3: server CPU per write, µs | 1,270, 1,232, 1,229 | 553, 556, 530 |
| Of that, log nodes | 340, 361, 356 | 164, 163, 159 |
| Client CPU per write at 15,000/s | 382, 371, 375 | 326, 329, 310 |
| D4: p50 at 6,000/s, ms | 4.03, 3.92, 4.28 | 5.35, 5.39, 5.28 |
| p99 at 6,000/s | 8.2, 7.5, 8.3 | 8.9, 8.8, 8.5 |
| p50 at 8,000/s | 4.81, 4.36, 5.04 | 5.71, 5.95, 5.84 |
| p99 at 8,000/s | 9.52, 8.08, 9.55 | 10.1, 10.2, 9.41 |
| Server CPU per write at 8,000/s, µs | 966, 949, 966 | 702, 711, 699 |
| Device bytes per byte at 6,000/s | 2.11, 2.13, 2.10 | 2.12, 2.12, 2.10 |
| At 8,000/s | 1.96, 1.98, 1.96 | 1.97, 1.96, 1.97 |
| Steal time of the worst interval, % | 0.23, 0.05, 0.32 | 0.14, 0.19, 0.12 |

On the disk, format 4 saves a quarter of the CPU time and is slower than the release. [Paced polling](../decisions/paced-polling.md) is the probable cause of the higher medians; these runs do not isolate it.

Single runs at 3a02acdd, with at most 0.1% steal time:

- D1 had a p99 of 11.2 ms at 35,000/s, and of 19.7 ms at 40,000/s.
- D4 had 1.0 s at 10,000/s, and 3.1 s at 12,000/s. `D4-limit` did not run, because the VM lacked fio, so the target of 80% of the disk's bandwidth is not judged.
- `measure D6` found a peak of 40,274 writes/s, and completed 120% of that during the overload. The nodes' memory rose from 5.7 to 8.2 GB. The peak comes from a new cluster and is lower than D2's
  on the other VM. Twice the peak for 60 s should leave a backlog of far more than 2 s, so the clients probably did not issue all of that rate; this was not checked.

### Node failures

`measure D2-failures --warmup 4s` ran only at aa352a97, at 32,252, 32,905 and 29,613 writes/s, with 0.1, 0.1 and 0.9% steal time.

| Longest, ms | No fault | Slow | Paused | Resumed | Killed |
|---|---|---|---|---|---|
| Write | 21, 18, 33 | 78, 59, 73 | 24, 27, 24 | **714, 787, 797** | 40, 34, 33 |
| Read | 9, 10, 18 | 59, 53, 47 | 26, 13, 28 | 39, 48, 50 | 26, 24, 25 |

The stall after a pause of 4 s occurred in every run, and [once before](component-figures.md#node-failures). Its cause is unknown.

### Scans

The file and the command are those of [the earlier scan](#one-clients-cached-scan), on `piecelog cluster up --nodes 6`. A rate is the median of seven scans. For the cold rows, the cluster was restarted
and its files were dropped from the page cache before each scan. Steal time was below 0.1%. The scoreboard's rows `cached-scan` and `cold-scan`, with ten million writes, were not run.

| | Release: MiB/s | aa352a97: MiB/s | Release: node µs per MiB | aa352a97: node µs per MiB |
|---|---|---|---|---|
| Cached, unfragmented | 1,795, 1,935, 1,996 | 1,931, 2,244, 2,228 | 1,462, 1,183, 1,283 | 1,217, 1,183, 1,083 |
| Cached, fragmented | 1,575, 1,629, 1,712 | 1,654, 1,796, 1,546 | 3,013, 2,846, 2,768 | 1,920, 1,920, 2,176 |
| Cold, unfragmented | 1,083, 1,183, 1,187 | 1,204, 1,251, 1,191 | 3,080, 2,958, 2,824 | 2,467, 2,243, 2,221 |
| Cold, fragmented | 706, 749, 704 | 709, 766, 708 | 6,540, 6,172, 6,228 | 6,217, 5,658, 6,373 |

### Sync

At 3a02acdd, each command copied one random file of 1 GiB, with `piecelog cluster up --retention 1s --history-size 0`. The cluster, the directories and a SeaweedFS server were in `/dev/shm`.
The commands alternated, with default options. Steal time was below 0.1%.

| | MB/s | Median, relative to `put` or `get` |
|---|---|---|
| `put FILE /PATH` | 1,235, 1,156, 1,110 | |
| `sync file://DIRECTORY /PATH` | 796, 745, 753 | 65%: the target of 80% is missed |
| `sync s3://BUCKET/KEY /PATH` | 737, 523, 444 | 45% |
| `get /PATH FILE` | 2,083, 2,123, 1,875 | |
| `sync /PATH file://DIRECTORY` | 1,665, 1,711, 1,674 | 80%: at the target |
| `sync /PATH s3://BUCKET/KEY` | 595, 607, 457 | 29% |

### Quotas and restricted tokens

At 3a02acdd, the three cases ran in rotating order on one cluster like that of D1, after one warm-up run, with 0.2% steal time. All kept the rate. The peak was not measured.

```sh
piecelog quota set /quota --bytes 1TB --files 1000000
piecelog token create job --role writer --path /job --uid 1001 --gid 100 -o job.toml
piecelog bench forecast --directory DIRECTORY [--config job.toml] --clients 1000 --processes 12 \
  --rate 15000 --scan-rate 500MB --warmup 2s --duration 3s --read-back-duration 200ms
```

| ms | Write p50 | Write p99 | Read p50 | Read p99 |
|---|---|---|---|---|
| Neither | 3.93, 3.91, 3.90 | 6.43, 6.89, 6.66 | 3.28, 2.98, 3.22 | 5.00, 5.31, 6.59 |
| Quota | 3.94, 3.99, 3.97 | 6.45, 6.61, 6.53 | 3.16, 3.21, 3.19 | 4.94, 6.09, 5.87 |
| Restricted token | 3.84, 3.91, 3.90 | 6.44, 6.66, 6.30 | 4.25, 4.37, 4.35 | 6.25, 6.60, 6.18 |

Writes meet the target of 3%. Reads with the token miss it: their median is 35% higher.

## The machines of the earlier runs

Two otherwise idle VMs, A and B, each with 32 AMD EPYC cores (family 25, model 1), 128 GiB and Linux 6.18, ran all nodes and clients of a release build.
A measured fa55e03d, and B 47769423, which activates an event loop only when another is saturated. The release is 97b0e16. The compared systems
alternated, and each cell lists all three runs in order. All data fit in memory. No run reported an error or a wrong byte.

## Writes in memory

These are the scoreboard's rows D1 to D3, with skewed offsets, 5 s per rate and a new cluster for each command:

```sh
scripts/scoreboard.py compare BINARY --offsets skewed --repeats 1 --rows D1 --rate 15000,20000,25000,30000
scripts/scoreboard.py compare BINARY --offsets skewed --repeats 1 --rows D2 --warmup 6s
```

A wrapper called the rows' functions directly to print each interval. D3 is the interval at 15,000 writes/s.

| | A: release | A: fa55e03d | B: release | B: 47769423 |
|---|---|---|---|---|
| p99 at 15,000/s, ms | 12.4, 11.1, 8.7 | 6.3, 6.7, 6.4 | 15.3, 12.0, 9.2 | 7.2, 7.2, 7.5 |
| 20,000/s | 643, 17.3, 16.7 | 8.0, 8.0, 7.6 | 81, 29, 19 | 8.4, 10.5, 8.3 |
| 25,000/s | 110, 187, 41 | 9.2, 9.5, 9.2 | | 10.1, 14.3, 10.2 |
| 30,000/s | 439, 224, 369 | 15.2, 22.6, 13.4 | | 14.7, 88, 13.3 |
| 35,000/s | | 58, 41, 30 | | |
| Median latency at 15,000/s, ms | 2.9, 3.4, 2.9 | 3.6, 3.7, 3.6 | 3.4, 3.5, 3.2 | 3.8, 3.9, 3.8 |
| D2: peak writes/s | 34,413, 34,826, 35,364 | 39,020, 38,496, 40,287 | | 38,943, 35,560, 39,789 |
| D3: server CPU per write, µs | 1,291, 1,257, 1,258 | 593, 608, 569 | 1,217, 1,189, 1,195 | 599, 606, 603 |
| Of that, log nodes | 334, 312, 334 | 162, 165, 152 | 313, 303, 304 | 162, 165, 160 |
| Client CPU per write at 15,000/s | 386, 394, 387 | 366, 371, 352 | 384, 385, 376 | 373, 378, 377 |
| Server CPU per write at the peak | 605, 591, 581 | 458, 456, 442 | | 433, 454, 424 |
| Steal time of the worst interval, % | 0.1, 1.3, 0.6 | 0.4, 0.9, 0.1 | 5.4, 10.5, 3.8 | 1.3, 10.3, 1.5 |

All three targets are missed. D1, the highest rate with a p99 of at most 10 ms, is 25,000/s on A, and 20,000, 15,000 and 20,000/s on B (target: 50,000).
The release met that limit at 15,000/s in two of six runs. D2 rose by 12% on A (target: 75,000/s), and D3 halved (target: 400 µs). The median latency rose by
0.4 to 0.7 ms. B had more steal time, so the two commits of format 4 cannot be ranked.

## With paced polling, sites, tokens and quotas

A third VM alternated ef832a1e and 2a27cee0, without link-time optimization, by the same command with `--warmup 5s`. The first pair had up to 13% steal time.

| | ef832a1e | 2a27cee0 |
|---|---|---|
| D2: peak writes/s | 23,338, 34,321, 34,878 | 30,678, 35,440, 36,843 |
| Read p99 at the peak, ms | 110, 37, 37 | 90, 68, 35 |
| D3: server CPU per write at 15,000/s, µs | 747, 677, 651 | 665, 623, 615 |
| Client CPU per write, µs | 421, 424, 406 | 388, 365, 365 |
| p99 at 15,000/s, ms | 15.8, 9.2, 8.0 | 8.8, 7.4, 7.3 |

## One client's cached scan

On A, `piecelog get PATH - >/dev/null` read 128 MiB from six nodes; a run is the median of seven. Steal time was at most 0.1%. The fragmented file came from
`piecelog bench forecast --files 1 --file-size 128MiB --prefill --offsets uniform --rate 2500 --warmup 0s --duration 4s --readers 0 --keep-files`.

| | Release: MiB/s | fa55e03d: MiB/s | Release: node µs per MiB | fa55e03d: node µs per MiB |
|---|---|---|---|---|
| Fragmented | 1,586, 1,505, 1,623 | 1,427, 1,356, 1,475 | 3,158, 3,114, 2,946 | 2,143, 2,299, 2,009 |
| Unfragmented | 1,989, 1,790, 1,927 | 1,794, 1,880, 2,028 | 1,272, 1,551, 1,283 | 1,228, 1,105, 1,161 |

The fragmented scan is 10% slower than the release's, with 31% less CPU time. [The store's entry](../decisions/store-data-path.md) names the probable cause.

## The MPI-IO layer

On B, `bindings/benchmarks/mpi_io.c` ran on 16 ranks over two default mounts of `piecelog cluster up --nodes 6 --retention 5s`, with and without
`LD_PRELOAD`. A step is 20.8 MB, and the time includes opening and syncing the file. Steal time was below 0.1%. Rates are in MB/s.

| | Mount | Layer | Ratio of medians |
|---|---|---|---|
| MPICH 4.0, collective, 10 steps | 238, 306, 312 | 467, 505, 500 | 1.6 |
| MPICH, independent, 1 step | 8.2, 8.9, 8.2 | 214, 271, 201 | 26 |
| MPICH, independent, 10 steps | | 645, 636, 605 | |
| Open MPI 4.1, collective, 10 steps | 215, 235, 230 | 358, 383, 385 | 1.7 |
| Open MPI, independent, 1 step | 5.3, 5.4, 5.2 | 64, 59, 69 | 12 |
| Open MPI, independent, 10 steps | | 441, 484, 473 | |

Collective writes meet their target of being no slower. Independent writes were to be 20 times as fast, which Open MPI misses for a single step. Its times with
the layer imply a fixed cost of about 0.3 s. The layer's rates for ten steps are 78 and 89 times the mount's for one; the mount was not timed for ten.

## The mount beside GlusterFS

On B, an unprivileged user wrote through one mount and read through a second. piecelog had six nodes and a retention of 5 s, and GlusterFS 10.3 three replicas
and its defaults, each on one disk. The grid had 25 MB. Steal time was below 0.1%. The script is not part of this repository. The means include a
19th case, 16 MiB written through stdio, whose own times were not recorded. Times are in seconds.

| | GlusterFS | Default | `--write-back` | Medians over GlusterFS: default; write-back |
|---|---|---|---|---|
| Create 300 files | 0.796, 0.791, 0.786 | 0.759, 0.743, 0.784 | 0.749, 0.759, 0.817 | 1.0; 1.0 |
| `ls -l` | 0.029, 0.025, 0.025 | 0.589, 0.548, 0.567 | 0.578, 0.573, 0.595 | 22.7; 23.1 |
| `ls -l` again | 0.022, 0.024, 0.024 | 0.592, 0.572, 0.558 | 0.573, 0.581, 0.618 | 23.8; 24.2 |
| `rm -r` of the files | 0.425, 0.382, 0.381 | 1.325, 1.241, 1.233 | 1.221, 1.317, 1.403 | 3.2; 3.4 |
| Unpack NumPy | 4.890, 4.813, 4.736 | 17.303, 16.048, 17.066 | 6.867, 6.896, 7.476 | 3.5; 1.4 |
| `import numpy` | 0.304, 0.318, 0.349 | 1.094, 0.995, 1.055 | 0.846, 0.990, 1.094 | 3.3; 3.1 |
| `import numpy` again | 0.200, 0.229, 0.290 | 0.882, 0.772, 0.870 | 0.711, 0.798, 0.807 | 3.8; 3.5 |
| `rm -r` of NumPy | 1.419, 1.318, 1.493 | 3.223, 3.056, 3.304 | 2.763, 2.982, 2.993 | 2.3; 2.1 |
| Log of 2,000 lines | 0.168, 0.150, 0.150 | 2.440, 2.251, 2.440 | 0.162, 0.188, 0.179 | 16.3; 1.2 |
| `md5sum` of 16 MiB | 0.061, 0.053, 0.058 | 0.082, 0.081, 0.077 | 0.057, 0.061, 0.061 | 1.4; 1.1 |
| Fortran records, 58 MB | 0.437, 0.411, 0.470 | 2.536, 2.162, 2.557 | 0.178, 0.176, 0.207 | 5.8; 0.4 |
| Copy the grid in | 0.118, 0.121, 0.112 | 0.154, 0.144, 0.158 | 0.061, 0.069, 0.063 | 1.3; 0.5 |
| Copy the grid out | 0.056, 0.052, 0.052 | 0.050, 0.047, 0.046 | 0.041, 0.044, 0.045 | 0.9; 0.8 |
| `cdo timmean` | 0.640, 0.574, 0.586 | 1.886, 1.636, 1.861 | 0.347, 0.346, 0.371 | 3.2; 0.6 |
| `ncks`, point series | 0.026, 0.027, 0.027 | 0.040, 0.039, 0.042 | 0.036, 0.041, 0.044 | 1.5; 1.5 |
| `cdo copy` to NetCDF-4 | 0.221, 0.212, 0.227 | 0.331, 0.327, 0.348 | 0.230, 0.223, 0.232 | 1.5; 1.0 |
| `cdo copy` to classic NetCDF | 3.357, 3.069, 3.090 | 9.987, 8.948, 9.623 | 1.184, 1.523, 1.292 | 3.1; 0.4 |
| `ncks`, region | 0.856, 0.788, 0.785 | 2.313, 2.242, 2.500 | 0.342, 0.403, 0.353 | 2.9; 0.4 |
| **Geometric mean** | 0.264, 0.253, 0.263 | 0.920, 0.855, 0.910 | 0.363, 0.393, 0.400 | 3.5; 1.5 |

Parity is missed. The worst gap is `ls -l`, at 1.9 ms per entry, even when it is repeated. IOR and mdtest were not run.

Requests with `--write-back`, from the nodes' metrics in one run:

| | Measured | Limit |
|---|---|---|
| Root group requests per `stat` at depth 6 | 0.0 | 2 |
| Requests per entry of `ls -l` | 1.0 | 1.5 |
| Requests per open and close | 1.0 | 4 |
| Commits per MiB written by stdio | 2.0 | 8 |
| Fetches of eight further readers of a file, relative to the first | 0.0 | 2 |
