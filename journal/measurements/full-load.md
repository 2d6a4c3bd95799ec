# The full load

**Questions.** Does the brief's load still collapse, now that an election no longer multiplies the requests? Does the fill send only what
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
