# The speed of format version 4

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
