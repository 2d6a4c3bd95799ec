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
