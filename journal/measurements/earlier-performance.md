# Performance before format version 4

The manual had these runs and targets until commit bb4d170a. [Performance](../../docs/reference/performance.md) has the current figures.

Unless a section says otherwise, figures are from one otherwise idle KVM guest with 32 AMD EPYC vCPUs,
125 GiB of memory and one virtio disk, which three nodes and the load generator share. TLS, fsync and
three replicas are on, every read is verified, and the data fits in the page cache. The disk's latency
varies by up to a factor of two between machines and hours, so compare figures only within a table.

[Large clusters](earlier-large-clusters.md) has more results with many nodes and clients, and [benchmarks](../../crates/bench/README.md)
describes the workloads.

## The cost of a write

These are the rows of [the scoreboard](../../scripts/measurement/README.md), beside format version 1 (commit df28858).
**All later sections, except that on light writers, were measured with format version 1.**

One machine, with skewed offsets, in three alternating runs. Each rate ran for 8 to 12 s, after a warm-up of 75 s
(S1, S2), 40 s (S3) or 25 s (S9, S10), so disk usage was not steady in all of the last three rows.

| Row | Measurement | Version 1 | Version 2 | Target |
|---|---|---|---|---|
| S1 | p99 in ms on 3 nodes, at 4,000 writes/s | 8.0, 114, 105 | 7.1, 8.0, 7.3 | |
| | At 6,000 | over 1,700 | 9.0, 11.8, 9.9 | |
| | At 7,000 | over 3,700 | 102, 133, 11.6 | 10 at 6,800: missed |
| S2 | Device ratio; disk ratio, at 4,000 | 5.6 to 5.9; 7.1 | 3.4; 5.0 | 3.6; 5.5 |
| | Read p99 in ms | 6.8 to 7.3 | 8.3 to 8.8 | 1.2 times: missed |
| S3 | p99 in ms on 6 nodes, at 3,000 writes/s | 17.5 to 167 | 6.2 to 7.3 | |
| | At 8,000 | over 1,300 | 9.6 to 12.5 | |
| S9 | Small writes: p99 in ms at 40,000/s | 27 to 45 | 5.8 to 6.9 | |
| | At 60,000/s | 74 to 94 | 10.3 to 13.2 | 10: missed |
| S10 | Device ratio; server CPU in µs, at 20,000/s | 26 to 31; 388 to 442 | 14; 260 to 269 | 10; 120: missed |

Separate VMs on shared hosts: 3 log nodes with 4 cores, 12 storage nodes with 3, and 6 client machines with 4.
These are single runs with skewed offsets. S4 has 900 clients and 20 s after a warm-up of 75 s, and S8 has 1,800
clients and 15 s after 40 s.

| Row | Measurement | Version 1 | Three copies | Coded | Target |
|---|---|---|---|---|---|
| S4 | Peak writes/s, disks capped at 100 MiB/s | 6,740 | 9,869 | 17,810 | 8,500; 14,000 |
| S5 | Device ratio; disk ratio | 4.67; 9.9 | 3.21; 5.4 | 1.77; 3.93 | 2.2; 4.0 |
| S6 | Bytes sent by clients; by storage nodes | 3.08; 0.67 | 3.05; 0.14 | 1.67; 0.09 | 1.8; 0.4 |
| S7 | p99 in ms, capped, at 4,000; 10,000; 12,000 writes/s | 48 | | 18; 22; 29 | |
| S8 | Peak writes/s, not capped | 24,045 | | 25,152 | 1.5 times: missed |

With uniform offsets, coded S4 is 17,861 writes/s at a disk ratio of 4.14. With three copies and a further cap of
1,000 IOPS, it is 6,190 against 6,651 for version 1.

Single runs on one VM with 8 cores:

| Row | Measurement | Version 1 | Version 2 | Target |
|---|---|---|---|---|
| `pulsed` | Device ratio, skewed; uniform | 8.0; 7.9 | 3.28; 3.29 | 3.3 |
| `overwrites` | Device writes, uniform | 436 MiB | 24 MiB | 60 MiB |
| `written-once` | Added disk per byte, on 3; 6 nodes | 3.5; 3.9 | 3.13; 1.55 | 3.2; 1.6 |
| `cached-scan` | Scan rate; read p99, relative to an unfragmented file | 61%; 3.2 | 75%; 1.75 | p99 2 |
| `cold-scan` | The same | 46%; 1.4 | 39%; 1.5 | 60%: missed |

The scans used uniform offsets and `--file-size 512MiB --initial-writes 2500000 --rate 5000`.

## The full load

This is one run of commit 2e3176b, built without LTO, on 999 AMD EPYC VMs on shared hosts: 800 writer
machines with 1 core, 3 reader machines with 4, 6 log machines with 8, and 190 storage machines with 3.
A storage machine had 12 GiB of memory and two data directories of 6 GiB, so most data fit in the page
cache. Traffic passed through software tunnels that use the VMs' own cores, and processor speeds differ
by up to a factor of two. TLS was on, and the retention was 30 s. Every client machine ran this command,
with the options for [several machines](../../crates/bench/README.md#several-machines):

```sh
piecelog bench forecast --rate 50000 --clients 12000 --processes 15 --files 3 --file-size 50GB --prefill \
  --readers 3 --scan-rate 285MB --dashboards 39 --dashboard-rate 2 --warmup 20s --duration 540s \
  --machine-count 803 --reader-machines 3 --read-back-duration 0s
```

![Write latency and disk usage over nine minutes](full-size.png)

| Quantity | Result | Target |
|---|---|---|
| Writes | 49,951/s and 1.99 GB/s, 19,980/s on the hot file, plus 1% orphans; none unsent | 50,000/s |
| Errors and mismatches | None in 27 million writes and 516 GB of reads, including nine whole-file scans | None |
| Write latency, faults included | p50 26 ms, p99 65 ms, p99.9 621 ms; the median second had a p99 of 50 ms | p99 60 ms |
| Longest write within 8 s of a storage machine's power loss | 422 ms; seconds without a fault reached 761 ms | |
| Longest write when the hot file's leader was cut off, and when it led again | 2.3 s, 1.4 s | 1 s |
| Disk usage, of 2.45 TB, while 3.8 TB of copies were written | 1.42, 1.75 and 1.81 TB at the ends of the three pinned scans | Flat |
| 12,000 processes connect, open two files and write to each | p50 0.6 s, p99.9 3.9 s, slowest 12 s | 10 s |

Without piecelog and without load, the round trips, transfer and fsyncs of one write took 12 ms at the
median and 20 ms at p99 (`scripts/measure_latency_floor.py`, median of 17 machines). The latency target
is three times that; 10 ms is out of reach on this network. Two to five storage machines lacked links
to many peers throughout. The verification allowed a clock skew of 100 ms.

The single writes of 2.2 s and the peak at 343 s are attributed to two defects that have since been fixed,
and the partition apparently took over a second to reach all machines (`journal/measurements/scale.md`). On 168 such VMs at commit
831e199, with 12,000 clients making 20,000 writes of 1 KB a second to one file, a partition of the leader
delayed no write by more than 694 ms, and all clients started within 7.2 s (one run).

## Beside Ceph and etcd

All systems ran on cores 0 to 19 of one machine within 20 minutes, after 36 GiB of its memory had been
touched once. The piecelog command is `scripts/run_benchmarks.py 'WORKLOAD --duration 4s'` (2 s for `single`,
3 s from `large` on), at commit 62a7b3b, in a closed loop with a retention of 2 s. Cells give the range of three
runs, and ratios use the median. Ceph 16.2 had three BlueStore OSDs on written files, three replicas and no
encryption, and fio accessed one shared 2 GiB RBD image. etcd 3.4 had three members. Their figures are the
best of five to nine concurrency levels, of 3 or 4 s each.

| Measurement | `WORKLOAD` | piecelog | Peer | Ratio | Target |
|---|---|---|---|---|---|
| 4 KiB skewed writes at a p99 of 10 ms | `small` | 52,799 to 54,403/s, p99 10.0 to 10.3 ms | 10,264/s | 5.2 | 10, missed |
| Server CPU per 4 KiB write | `small` | 85 to 87 µs | 904 µs | 10.5 | 10 |
| 47,008 B unaligned writes, p99 under 10 ms | `unaligned` | 8,348 to 8,379/s | 778/s (peak 3,079) | 10.7 | 8 |
| One 4 KiB write at a time, median | `single` | 0.78 to 0.91 ms | 2.21 ms | 2.7 | 3, missed |
| 1 MiB writes | `large` | 833 to 895 MiB/s | 575 MiB/s | 1.5 | above 1 |
| `piecelog put` of 1 GiB | `put` (no duration) | 699 to 772 MiB/s | 575 MiB/s | 1.3 | above 1 |
| Commits without uploads, against etcd puts* | `commit --processes 8 --depth 256` | 402,832 to 415,906/s | 39,006/s | 10.5 | 10, not on every machine |
| The same with 10,000 clients | `commit-clients` | 231,227 to 249,811/s | 46,570/s | 5.2 | 4 |
| Cached 4 KiB reads | `read` | 368,003 to 438,730/s | 129,192/s | 3.3 | 2 |
| Cached scan without TLS* | `scan --file-size 1GiB`, with `--cluster=--no-tls` | 18,227 to 20,567 MiB/s | 9,612 MiB/s | 2.0 | above 1 |
| Its server CPU per MiB* | | 243 to 263 µs | 707 µs | 2.8 | 2 |
| Cold scan (two runs; a third was partly cached) | `scan-cold` (no duration) | 2,093 and 2,245 MiB/s | 2,330 MiB/s | 0.9 | above 1, or 90% of the disk |

Rows with an asterisk are from commit 7e7abf5 without LTO, on another machine whose remaining cores were busy.
There, all systems used TCP Reno instead of BBR, and Ceph's image had 1 GiB. On a host with much stolen CPU time,
the ratio to etcd was 7.8 to 13.5. On an idle machine, piecelog made 449,633 to 485,430 commits/s; etcd made
46,570 puts/s on another idle one. The limit is the one task that applies a log group's commands.

Ceph's rate of small writes at this p99 was 5,667/s on another machine of the same size. Commits of truncations
(`--truncate`) reach 690,476/s, and a cached scan with TLS 5,850 MiB/s (one run each).

A `step` of 64 ranks with rows of about 720 B wrote 471 to 563 MiB/s, against 531 to 548 MiB/s for
`step-contiguous` (target 70%). Readers had the whole 83 MB step 148 to 178 ms after it began.

### Hardware limits and the remaining bottleneck

| Limit, from fio and sockperf in the same run | Value | piecelog |
|---|---|---|
| Three round trips of 92 µs, and two fdatasync calls of 272 µs with three writers | 0.82 ms | `single` takes 0.95 to 1.11 times that (target 1.3) |
| Sequential `O_DSYNC` writes for 10 s, divided by three replicas | 1,938 / 3 MiB/s | `large` and `put` exceed it (target 80%) |
| Sequential reads | 1,834 MiB/s | The cold scan exceeds it |
| Sequential `O_DSYNC` writes over 20 GiB for 40 s | 401 to 1,567 MiB/s, mean 936 | See the forecast workload |

Small writes are limited by the latency of the shared disk, which serves one request at a time. Each
fdatasync makes two or three requests in sequence, and each waits behind the batches of all three nodes. Of
the 6.5 ms of a write in `small`, the nodes take 2.6 ms to store the piece and 2.3 ms to commit it. With
1,024 writes in flight (`--depth 128`), the rate is 85,284/s at a p99 of 17.8 ms. The target needs 1,200 MiB/s,
while three threads that only write and fdatasync such batches in new files reach about 1,050 MiB/s.

A VM whose host supplies memory on first use writes up to half as fast while its page cache grows.
`journal/decisions/write-path.md` has the profiles and the rejected designs.

### Writes under other conditions

Latencies are p50 / p99 / p99.9 in ms. Rows without a range are single runs.

| Condition | Result | Version 0.1.0 |
|---|---|---|
| `small`, three alternating runs* | 49,886 to 53,251/s on 4.6 cores | 48,639 to 51,158/s on 6.4 cores |
| `unaligned`, three alternating runs* | 7,598 to 8,649/s on 3.2 cores | 6,745 to 7,225/s on 4.6 cores |
| `large`, three alternating runs | As above | 717 to 862 MiB/s |
| Without TLS: `small`, `unaligned`, `single` | 57,686/s, 8,309/s, 0.84 ms | |
| Open loop: `small-open --rate 40000 --clients 32` | 6.7 to 8.7 / 11.7 to 16.6 / 14.7 to 20.8 | |
| At 70% of the peak: `small-open --rate 60000 --clients 8`* | 7.1 to 8.1 / 15.5 to 18.8 / 31 to 35 (target: 3 times p99) | |
| Open loop: `unaligned --rate 6000` | 4.3 / 8.5 / 12.9 | |
| Everything on 2 cores: `small --processes 2`, `single` | 24,255/s, 1.22 ms | 16,457/s, 1.44 ms |
| 1 ms added to each round trip (`scripts/run_with_delay.py`): `small`, `single` | 31,196/s, 5.3 ms | 32,906/s, 5.4 ms |

Rows with an asterisk are from another machine.

### Small writes from many clients

The ranges are of three runs of 2 to 6 s, so disk usage was not steady. The first three rows are
`scripts/scoreboard.py compare BINARY --rows S10 --offsets skewed --rate RATE`.

| Load | Latency | Server CPU per write | Device ratio |
|---|---|---|---|
| 2,000 clients, 20,000 writes/s of 16 B to 4 KiB | p99 4.1 to 4.6 ms | 241 to 245 µs (target 120) | 10.1 to 10.4 (target 10) |
| The same at 60,000/s | p99 8.6 to 10.1 ms (target 10) | 103 to 105 µs | 8.7 to 9.1 |
| 30 nodes, 50,000/s, `--clients 12000 --processes 60 --write-size 2500 --readers 8` | p99 72 to 88 ms (target 100) | 305 to 307 µs | 6.8 to 6.9 |
| `single --write-size 100` | p50 0.69 to 0.81 ms | | |
| The same with 1 ms added to each round trip | p50 3.2 to 3.9 ms | | |

## The forecast workload

Write sizes are log-uniform from 1 to 215 KB, 40% of the writes go to one file, and readers are on. The
load is open loop, and latency counts from the due time. These runs followed those beside Ceph, alternately
with the first working version, 0e24c22:

```sh
taskset -c 0-19 scripts/run_benchmarks.py 'headline --rate 5000 --scan-rate 200MB --duration 10s'
```

The steady state adds `--file-size 256MiB --warmup 18s`, after which compaction and cleaning are running.

| State | Writes/s | Disk writes, MiB/s | p99, ms | Node cores | 0e24c22: p99, cores |
|---|---|---|---|---|---|
| New files | 5,000 | 604 | 8.3, 9.1, 9.5 | 3.7 | 9.1, 9.4, 15.0; 4.9 |
| New files | 6,500 | 794 | 11.1 | 4.0 | |
| Steady* | 4,000 | 757 | 8.0, 7.5, 8.2 | 4.0 | 13.2, 11.2, 10.9; 4.8 |
| Steady | 5,000 | 973 | 13.5 | 4.5 | |

The row with an asterisk is from commit 322eb39 on another machine, in the order of the runs.

The steady rate at a p99 of 10 ms is therefore about 4,000 writes/s. Its disk writes are 38% of the disk's
bandwidth over 10 s, which misses the target of 70%, and 79% of its mean over 40 s. With the default files of
1 GiB, 5,000 writes/s exceed what this disk sustains, and after 25 s writes wait for seconds.

## Overload and fairness

`scripts/measure_overload.py --seconds 4 WORKLOAD` finds the peak rate in a closed loop, and then offers
twice that in an open loop. Meanwhile a probe makes 200 writes and 100 reads of 4 KiB per second on another
file; its figures are the median of each second's p99. Ranges are of three runs on 16 cores, while other
work ran on the rest of the machine.

| | `'headline --readers 0 --depth 2'` | One hot file: `'small --clients 256 --depth 16'` |
|---|---|---|
| Peak, writes/s | 12,488 to 13,547 | 94,182 to 95,832 |
| Rate at twice the load (target 90%) | 90 to 92% | 91 to 102% |
| Largest node's memory | 349 to 369 MB | 534 to 620 MB |
| Probe writes before | 3 to 8 ms | 3 to 4 ms |
| During the overload | 128 to 140 ms | 115 to 138 ms |
| In the 3 s after it | 37 to 39 ms | 21 to 40 ms |
| Probe reads during the overload | 18 to 19 ms | 44 to 56 ms |

The overload lasts 7 s. In one headline run with a longer probe, the median was back at its earlier level
5 s after the last write of the overload, and the p99 after 8 s.

While 32 unthrottled scans saturate nodes of two cores at 5.5 GiB/s (`--node-cores 2 --seconds 1 'scan
--file-size 256MiB --clients 32'`), probe writes took 17 and 37 ms in two runs, against 8 and 11 ms before. A
cold scan competes for the disk that the three nodes share, and raised write p99 to 66 ms in one run.

### Light writers beside bulk writers

Pieces below 256 KiB have their own upload window and disk writers, and frames below 64 KiB pass larger ones
on a connection. A disk receives larger pieces in steps of at most 1 MiB. A load of smaller pieces is not bulk,
and delays a light writer as above.

`scripts/run_benchmarks.py 'mixed --duration 4s --light-rate 50'` saturates three nodes on one disk with 4 MiB
writes, at 880 to 980 MiB/s. The target is a p99 within 3 times the idle one, and is missed: each disk
request of a light write still waits behind the steps of all three nodes. These are the p99 of three runs of 3 s:

| Light write | Idle | From its own client | From a bulk writer's client |
|---|---|---|---|
| 100 B | 2 ms | 16 to 18 ms | 18 to 21 ms |
| 40 KB | 3 to 4 ms | 26 to 31 ms | 29 to 34 ms |

The steps cost 6% of that rate, and 15% of the rate of 330 KB writes (`mixed-step`).

## Reads under other conditions

Three runs each on the same shared machine, with TLS:

| Condition | Scan, MiB/s | 4 KiB reads per second |
|---|---|---|
| One client: `piecelog get` of 2 GiB to `/dev/null` | 2,520 to 2,828 | |
| Nodes and clients together on 2 cores | 1,371 to 1,492 | 81,000 to 95,000 |
| A round trip of 1 ms (`scripts/run_with_delay.py`) | 2,994 to 3,432 | 117,000 to 143,000 |

The last two rows are `'scan --processes 2'` and `'read --processes 1'` with `--file-size 64MiB --duration 1s`.
At 1 ms, those load processes are the limit. This kernel uses BBR, whose pacing timers are expensive in a VM.
piecelog selects Reno only for connections within one machine. With it, a cached scan without TLS takes 239 to
287 µs of node CPU per MiB, against 411 to 495 µs (three alternating runs). Connections between machines use
`net.ipv4.tcp_congestion_control`, and do not have this gain.

## Node failures

The longest write at 20,000 writes/s of 4 KiB on one file, with three log and three storage nodes behind
a proxy (`piecelog-faults stall`). Each run covers the fault and the node's return. No client saw an error.

| Fault | Storage node | The file's log leader |
|---|---|---|
| None | 774, 48 and 37 ms | |
| Killed | 333, 97 and 91 ms | 252 to 293 ms |
| Paused | 171, 46 and 42 ms | 543 to 557 ms |
| Slowed by 200 ms each way | 384, 48 and 39 ms | 570 to 599 ms |
| Cut off | 189, 39 and 38 ms | 565 to 732 ms |

These are three runs at commit e6fd0b5; the targets are 100 ms and 1 s. The load, the proxy and the nodes
occupy 14 cores. The host withheld 441 CPU seconds during the first run, against 64 and 103, and that run missed
the target even without a fault. A killed storage node is close to the target, and took 109 ms in one of three runs on a
busy machine, and once 1,753 ms on an overloaded host. On separate machines at 1,000 writes/s (commit a79fb68), the
longest write took 233 ms in the second in which the replacement of a lost storage node began.

In a rolling restart of three nodes at the same rate, the longest write took 168 ms
(`scripts/rolling-restart`, one run of version 0.1.0).

## Steady state under overwrites

Unless stated, the command is `piecelog bench WORKLOAD` on a new local cluster with a retention of 10 s,
each figure is from one run, and the build has no LTO. No run had an error or a mismatch. Figures with
an asterisk are from 16 or 20 cores of a machine whose other cores were busy. *Retained bytes* are the file
sizes plus the bytes that the retained versions wrote.

### Fragmented files

`fragment --file-size 2GiB --initial-writes 10000000 --warmup 10s --duration 24s --idle-duration 60s`
keeps writing 20,000 times a second. Its cached rows are from commit 31a24b3. The cold rows, from a22d4b0,
add `--cold --interval 0.5 --cached-commits 10000000` and measure for 30 s.

| | `--offsets uniform` | `--offsets skewed` | Target |
|---|---|---|---|
| 1 MiB read p99, relative to an unfragmented file | 1.26 | 1.25 | at most 2 |
| The same with a cold page cache* | 1.42 | 1.33 | at most 2 |
| Pinned scan rate, relative to an unfragmented file | 75% | 77% | at least 70% |
| The same with a cold page cache* | 36% | 30% | at least 70%: missed |
| Fragments per MiB after 60 s idle | 1 | 1 | at most 2 |
| Disk per retained byte of both files: peak, idle | 2.41, 1.15 | 2.23, 1.14 | 2.5, 1.2 |
| Write p99 | 137 ms | 76 ms | |

The disk's 105,000 small reads a second limit a cold scan, which needs about 100 per MiB. The writes
wait for the disk too: with compaction, three replicas write about 400 MB/s, and under sustained load
this virtual disk alternates between 420 and 1,560 MiB/s, also with fio alone.

In three runs of `fragment --file-size 512MiB --initial-writes 0 --warmup 10s --duration 10s --offsets
uniform` with 3 s retention at commit e73d297, the cached scan reached 77 to 79%.

### Reclamation*

The first four rows are from `scripts/measure_reclamation.py`: `--cluster=--retention=5s orphans --rate
50000 --write-size 64..8KiB --files 1 --file-size 256MiB --scan-rate 50MB --duration 18s`, and
`--cluster='--retention 3s --history-size 1MiB' pin --rate 500 --files 1 --file-size 128MiB --prefill
--readers 0 --clients 16 --duration 100s`.

| | Uniform | Skewed | Target |
|---|---|---|---|
| From the first of 9,000 orphans until all are reclaimed, at most | 24 s | 21 s | 90 s |
| From killing a writer until its 300 MB are reclaimed | 64 s | 63 s | 90 s |
| A reader that pauses in mid-file for 2 minutes | Exact bytes | Exact bytes | Exact bytes |
| What its 134 MB version holds of the 2 GB written | 134 MB | 134 MB | Only its own data |

Deletes take about 1.5 times as long beside 20 times as many pieces; the target is about equal.

| Pieces on a node (the storage crate's example `measure_store COUNT 64`, three runs on a tmpfs) | 1 million | 20 million |
|---|---|---|
| Deleting 1,000 | 1.5 ms | 2.0 to 2.3 ms |
| Restart | 0.4 to 0.7 s | 7.3 to 8.0 s |
| Memory | 0.13 GB | 0.63 GB |

### Other workloads*

| `piecelog bench` | Result |
|---|---|
| `step`, three runs | Readers have an 83 MB step 193 to 244 ms after it began |
| `checkpoint`, three runs | Writing 256 MiB takes 384 to 549 ms; the restore and restart read take 109 to 146 ms |
| `replay` of the five [traces](#the-mount) of independent row writes | 6.9 to 10.0 s, or 0.18 to 0.22 s with `--strided` |
| `replay` of the other six | 0.15 to 0.78 s |

## Client interfaces

Median microseconds per call over seven alternating rounds, on 16 cores while the others were busy
(`bindings/benchmarks/compare.py`). Rounds differ by 15 to 50%, more than the blocking interfaces do.

| | Rust, async | Rust, blocking | C | Python |
|---|---|---|---|---|
| Write 4 KiB | 733 | 693 | 676 | 685 |
| Read 4 KiB | 54 | 60 | 69 | 62 |
| Write 64 MiB | 94,627 | 87,864 | 81,702 | 88,678 |
| Read 64 MiB | 61,881 | 38,915 | 46,097 | 40,800 |

A write from C or Python copies each byte once into the send queue, because the third replica may be sent after the
call returns. It copies 1 MiB at a time, so a large buffer never exists twice in memory.

| Measurement | Result | Command |
|---|---|---|
| From a tag until a waiting reader wakes | Median 1.0 ms, p99 1.4 ms | The client's example `collective_tag /a 500 1 1 0` |
| A collective tag of 12,000 ranks | 61 to 70 ms | `collective_tag /b 5 12000 6 INDEX` in six processes |
| Clone, restore or truncation of a dense, compacted 200 GB file (index only) | 0.6 to 1.1 ms | The history crate's example `index_benchmark --write-size 1MiB --commit-count 1000000` |
| A whole file through the gateway, five rounds (16 cores, busy machine) | 1,469 to 1,740 MiB/s; `piecelog read` 1,421 to 1,709 | `scripts/measure_gateway` |

Their index entries are then copied in steps of under 4 ms, which total 0.6 s at most. With millions of
small holes the total is 5 to 18 s. A version of 262,144 runs delays its log group by 16 to 63 ms, and by
up to 0.3 s on an overloaded machine.

## The mount

These are medians of three runs of `scripts/measure_mount.py` as root, with a retention of 1 s. Each cell has
the mount's MB/s, and the runs' range as a percentage of the native client (target 70).

| Size of call | 1 MiB | 16 MiB | 256 MiB |
|---|---|---|---|
| Write | 217, 86-89% | 488, 82-86% | 650, 74-78% |
| Read of a pinned version | 1,017, 135-142% | 1,139, 88-101% | 1,784, 72-84% |
| Read of the latest version | 423, 114-125% | 973, 60-65% | 1,119, 107-117% |

A call succeeds or fails as a whole, so the kernel's copying follows a write's commit or a latest read's fetch, and
cannot overlap it. On a loaded or slow machine, very large writes reached 60 to 70%.

| Calls of 4 KiB per second, read-write descriptors | 1 process | 16 processes |
|---|---|---|
| Write | 901 | 5,382 |
| Append | 809 | 3,520 |
| Read | 1,511 | 7,771 |

Sixteen writers thus reach 6 times the rate of one, against a target of 8. The disk that the three nodes share is
the limit: 16 native clients make 4,776 to 5,089 writes a second. With the nodes and the mount on four VMs, 3 ms
apart, sixteen writers made 1,484 and one made 98, a factor of 15 (medians of five).

Seconds to replay recorded traces of 8 or 16 ranks through two mounts (`--traces`), median of three on 20 cores:

| Trace | Seconds |
|---|---|
| Fortran direct access | 8.09 |
| Fortran stream access | 8.28 |
| GRIB appends | 0.38 |
| HDF5, collective | 0.36 |
| HDF5, independent | 8.30 |
| MPICH, collective | 0.19 |
| MPICH, independent | 2.21 |
| MPICH, independent without sieving | 8.84 |
| Open MPI, collective | 0.47 |
| Open MPI, independent | 7.87 |
| PnetCDF, collective | 0.27 |

## Sizing

These figures are for three copies in format version 1. Coded groups take [2.6 times the writes](earlier-performance.md#the-cost-of-a-write)
on the same disks, but no more on the same cores.
The first column is the cluster that carried the [full load](earlier-performance.md#the-full-load), with writes
of 40 KB on average. **The second is extrapolated** from it, on the assumption that throughput keeps
[growing linearly](earlier-large-clusters.md#throughput-and-cluster-size) with the storage nodes.

| | 2 GB/s, measured | 20 GB/s, extrapolated |
|---|---|---|
| Copies that the storage nodes receive, without compaction | 6 GB/s | 60 GB/s |
| Storage cores, about 55% busy | 570, in 190 VMs | 5,700, in at most 1,000 nodes |
| Log machines with 8 cores | 6; each process used up to 2 cores and 1 GB | 25, with the writes spread over at least 25 files |
| Disk used by three 50 GB files, with a retention of 30 s and a pinned reader each | 1.8 TB | 6.8 TB |

Those VMs spent 70% of their CPU time outside piecelog, mostly on their virtual network and disks.
Physical machines need fewer cores, so measure five of yours with `bench forecast --rate 0`, and plan
for 40% of that rate.

A connection cost a node about 50 KB.
