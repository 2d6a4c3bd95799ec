# The full load

**Questions.** Does the full load still collapse, now that an election no longer multiplies the requests? Does the fill send only what
coding needs? What limits the latency, and the highest rate? One machine can hold neither the 12,000 processes nor their connections and disks.
The smallest cluster that answers this is that of [the first run](where-the-time-goes.md): relays start at 64 nodes, and the writers used half of their 160 cores.

## First run: 8c7e0888

It had the fill, then 25 s at 25,000 writes/s and 50 s at 50,000. The retention was 30 s, and the operation timeout 20 s. One log machine lost 20 to 58% of its time to its host,
and the storage machines 15 to 24% on average. The run took 40 core-hours.

| | Median writer machine, range over the seconds | Storage machines: process, idle | Writer machines: process, idle |
|---|---|---|---|
| 25,000/s | p50 21 to 50 ms, p99 79 to 307 ms | 18%, 36% | 24%, 44% |
| 50,000/s | p50 37 to 114 ms, p99 147 to 919 ms | 22%, 26% | 35%, 26% |

- **It no longer collapses.** The p99 followed the stolen time of that log machine. Up to five writer machines had no idle time, and their median reached 2.4 s.
- **The reads are unverified.** All 12,000 writers read back at the end, which takes a connection from each to every node. The nodes reached their limit of 10,000,
  reads timed out, and two machines wrote no complete record. Later runs use `--read-back-duration 0s`, and verify the scans and dashboards.
- **The fill sent about 315 GB for 225,** against 336 before; that is the total less an estimate for the load. A client could hedge two of its three pieces, because
  it had no latency to compare with. It now waits 4 s for its first one, but these uploads took longer still.
- **Every 30 s the median doubled,** when all clients fetched the map at once and connected to other groups. The interval is now random.

## Second run

**Questions.** Are disk, memory and read latency flat over 20 minutes, and what do a power loss and a cut-off leader cost? What is the highest verified rate, and how
long do 48,000 clients take to start? Do huge pages stall a node whose memory is full of page cache? The cluster is the same.

It took 250 core-hours. Two machines that lost over 20% of their time in a test were replaced first. The builds lacked link-time optimization, all settings were the defaults,
and `measure_latency_floor.py` gave a p99 of 27, 30 and 50 ms on three machines. Every figure is from one run.

```sh
piecelog bench forecast --rate 50000 --clients 12000 --processes 300 --files 3 --file-size 50GB --prefill --readers 3 --scan-rate 285MB \
  --dashboards 39 --dashboard-rate 2 --warmup 15s --duration 1200s --read-back-duration 0s --machine-count 43 --reader-machines 3
```

### Twenty minutes: 35dc08c4

| | Target | Result |
|---|---|---|
| Rate | 50,000/s, 20,000 on one file | 60.0 million writes at 49,400/s and 19,800/s |
| Mismatches | 0 | 0 in 744 GB. 114 MB could not be verified, because of writes with unknown outcomes |
| Errors | 0 | **294 timeouts:** half after the partition, and half in the last 30 s, for a reason that was not determined |
| Write latency | p99 45 ms | p50 62 ms, **p99 19.5 s**. The median second had a p99 of 1.4 s, and the median writer machine of about 0.23 s |
| Power loss of a storage machine | No write over 1 s | No error, and a median of 261 ms in the worst second. Its unsynced writes were not dropped |
| Partition of the hot file's leader for 25 s | No write over 1 s | New leaders within a second, and then **an overload of a minute, with writes of 62 s** |
| Disk | Flat, at most 0.8 TB | 0.69 TB before the faults, 1.00 TB after them, and 0.98 TB at the end |
| Memory in the second half | Flat | Log nodes from 2.6 to 3.4 GB to 3.3 to 3.4 GB. Storage nodes from 591 to 679 MB, **still growing** |
| Reads in the second half | Flat | **Not flat:** the median rose from 124 to 184 ms. Scans reached 524 of 855 MB/s |

In the second half, the process took 25% of the storage machines' cores, the tunnel and other work outside it 32%, and the host 13%. On the writer machines those shares
were 34, 26 and 12%, and on the log machines about 31, 14 and 10%. The slowest writes come from the writer machines that lost a fifth to a third of their time.

**The overload after the partition.** The writer machines had no idle time, and the log machines received up to three times their usual bytes. By reading the code, not by a trace:
a call left its relay after 100 ms without an answer, or after 3 s in any case, and each change cost a handshake and a duplicate. Each success also made two waiting calls
repeat a request that was merely queued, and a call that was older than 1 s asked random nodes for the map.

### After keeping slow relays: 057cea5d

The binary was that commit before its rebase, without the last changes for sites. The files were sparse, and the log machines lost 9 to 18% of their time, against about 30% for one of them before.
The runs are therefore no strict comparison. None had an error.

| Load | Write p50, p99, longest | Verified |
|---|---|---|
| 50,000/s for 100 s, with the same partition | 39 ms, 472 ms, 6.0 s. In the 2 s of the failover: 47 ms, 635 ms, 1.5 s | 108 GB |
| 70,000/s, 2.8 GB/s, 15 s | 70 ms, 977 ms, 4.3 s | 52 GB for the three rates |
| 90,000/s, 3.6 GB/s, 15 s | 85 ms, 765 ms, 4.1 s | |
| 110,000/s, 15 s | 221 ms, 2.9 s, 9.1 s. The backlog grew, so this rate is not sustained | |
| 50,000/s from 48,000 clients in 12,000 processes, 20 s | 74 ms, 1.4 s, 10.9 s. They started in 34 s (target: 20), and 12,000 in 7 s | 28 GB |

**200,000 writes/s are missed.** Near 100,000/s the sampled writer machines had 3 to 20% idle time, so the limit of the servers is unknown.

The merges of the last four rows first reported 902 and 3,864 violations of real-time order; the printed ones were just above the assumed clock skew of 100 ms. A UDP exchange then showed that
the clocks of the machines had drifted 125 ms apart. With `--clock-skew 125ms`, the same records have no mismatch.

### A step of 2 GB: 35dc08c4

`bench step --grid 5760x2881x30 --ranks 120x100 --processes 300 --steps 2 --readers 2 --machine-count 40` was tagged after 4.5 and 5.1 s, and read after 6.2 and 6.5 s, with 6 GB verified.
The bytes need 0.2 s. The time is that of 360,000 commits to one file, at 71,000 to 81,000 a second.

### Huge pages

On a machine whose memory was fragmented by builds, the allocator's huge-page faults ran direct compaction for a quarter of the log nodes' CPU time. In the run of twenty minutes, every second
storage node therefore had `MIMALLOC_ALLOW_THP=0`. The guess that this shortens uploads was wrong, so the default stays:

| Median node | Process CPU per upload | Mean upload | Compaction stalls | Memory |
|---|---|---|---|---|
| Huge pages | 247 µs | 17 ms | 40 | 810 MB |
| None | 265 µs | 29 ms | 0 | 442 MB |

## Third run

**Questions.** The run of twenty minutes preceded the rule that keeps slow relays. Does it now pass without an error? Why did the disk stay at 1.0 TB, what grew in the
storage nodes, and why did reads slow down? All three need 12,000 connected processes and 150 GB of files that age for twenty minutes, which one machine cannot hold.
The cluster is that of the second run, and this time every metric of every node is sampled each 5 s. One storage machine has a small disk that drops unsynced writes.

It took 220 core-hours, at fac6fc10 with the command above. The hosts were quieter than before, the fastest three of five log machines and 43 of 47 client machines were kept, and
the floor had a p99 of 16, 17 and 21 ms. The small disk belonged to the machine that lost power.

| | Result |
|---|---|
| Rate | 60.0 million writes at 50,000/s, and 20,000/s on one file. 12,000 processes started in 3.7 s |
| Errors and mismatches | None, and all 923 GB of reads were verified. The timeouts at the end of the second run did not recur |
| Write latency | p50 30 ms, p99 205 ms. The median machine and second had a p99 of about 85 ms |
| Power loss; partition of the hot leader | No write over 1.0 s; none over 0.98 s |
| Longest write | **9.6 s,** 2 s after the partition had healed. Ten other periods of 40 s had one of 1.2 to 2.4 s |
| Disk | 0.78 TB after 10 minutes, and 0.87 TB at the end. The pieces took 0.50 to 0.59 TB, and the rest was dead space for reuse |
| Memory in the second half | Storage nodes from 658 to 695 MB, log nodes from 2.3 to 2.9 GB |
| Reads | From the third minute, the median stayed between 47 and 67 ms. Scans reached 677 of 855 MB/s |

**What grows.** The files were still aging: a dashboard's MiB had 23 fragments at the start, 43 after ten minutes and 47 at the end, because the cold end of a Zipf distribution is overwritten
about once in such a run. The connections of a storage node also rose from 7,200 to the limit of 10,000, as the balance steered clients to other groups and each kept 32 idle ones.
The disk follows the scans: each pins its version for 210 to 270 s.

**The stall of 9.6 s.** About 3% of the writes stopped at once, left in a trickle from 3 s on, and all resumed after 9.5 s, when a silent connection is closed.
The first guess, the return of the leadership, was wrong: that came at the end of the stall. The second, a change of storage groups, had too few errors. Two more partitions with traced calls
did not repeat it. The share and the times fit relays that had lost their link to the leader, and blocking that link in the simulator gave calls of 3.5 to 5.3 s. Each call
waited 3 s, and a call that the retry gate resumed kept its request on the old relay. Calls now leave after 0.7 s and follow each other, and take at most 1.2 s in that test.

**Sixteen windows per scan instead of eight** were tried in the traced run. It had only two reader machines, whose tunnels were the limit at about 300 MB/s each, so it showed no gain. The default stays.

## Fourth run

**Questions.** Does the code with the new rule for relays, the assertions and the reconciliation carry the load for twenty minutes? On quiet hosts, what is the highest verified rate,
which machines limit it, how long do 48,000 clients take to start, and how long does a step take? The cluster is the same, for the same reasons.

It took 210 core-hours, at 2f7c2cbc. The machines were selected in the same way, and the floor had a p99 of 19, 23 and 28 ms. **The hosts were not quiet:** in the second half, they took 10 to 14% of each role's
time, against 6 to 7% in the third run, and single writer machines lost over half for many seconds. The two runs are therefore no comparison of the two commits.

| Twenty minutes | Target | Result |
|---|---|---|
| Rate | 50,000/s, 20,000 on one file | 60.0 million writes at 49,900/s and 20,000/s |
| Errors and mismatches | None | None, and all 902 GB of reads were verified |
| Write latency | p99 34 ms | p50 42 ms, **p99 802 ms**; 609 ms on the median writer machine |
| Power loss of a storage machine | No write over 1 s | At most 0.92 s in the next 6 s |
| Partition of the hot leader | No write over 1 s | At most 0.93 s in the next 3 s, and then some of **2.5 s**, as at other times |
| Longest write | | **19 s.** Of the ten writer machines with the longest writes, nine had lost 25 to 63% of the preceding 15 s to their hosts |
| Disk | Flat, at most 0.8 TB | **From 0.79 to 0.88 TB** in the second half. The pieces took 0.52 to 0.60 TB |
| Memory in the second half | Flat | **Not flat:** the median storage node from 795 to 868 MB, and the median log node from 2.4 to 3.0 GB |
| Reads in the second half | Flat | Medians of 67 to 114 ms per 40 s, without a trend. Scans reached 661 of 855 MB/s |

In the second half, the process took 22% of the storage machines' cores, the host 10%, and 36% were idle or waited for the disk; the rest is mostly the tunnel. On the log machines those shares were 26, 14 and 47%,
and on the writer machines 26, 11 and 38%.

The following runs had sparse files and a retention of 10 s. None had an error or a mismatch. The four rates followed each other for 20 s each, from 12,000 clients in 4,000 processes, and 84 GB were verified.

| Load | Write p50, p99, longest |
|---|---|
| 70,000/s, 2.8 GB/s | 38 ms, 1.5 s, 9.9 s |
| 90,000/s, 3.6 GB/s | 48 ms, 3.3 s, 20 s |
| 110,000/s, 4.4 GB/s | 90 ms, 9.2 s, 27 s |
| 130,000/s, 5.2 GB/s, 52,000/s on one file | 155 ms, 9.4 s, 26 s |
| 50,000/s from 48,000 clients in 12,000 processes, for 20 s; 33 GB verified | 43 ms, 1.0 s, 7.7 s |

- **200,000 writes/s are missed.** In the last 15 s the log committed 129,400 writes/s. The storage machines were 16% idle, the writer machines 21% and the log machines 36%. The process took 27% of the storage
  machines, so their virtual network is the nearest limit. Higher rates were not tried.
- The p99 of those rates is that of one writer machine, which lost half of its time and did not keep up. At 130,000/s, the median machine had a p99 of 0.62 s.
- **The 48,000 clients started in 26 s** (target: 20), and half of them in 12 s. The writer machines were 11% idle.
- Three steps of 2 GB, by the command of the second run, were tagged after at most 4.8 s and read after at most 5.7 s, with 8 GB verified. The bytes need 0.2 s; the 360,000 commits to one file take the rest.
