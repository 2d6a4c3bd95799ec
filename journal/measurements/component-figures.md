# Figures of single components in format version 4

The hardware is that of the [performance page](../../docs/reference/performance.md), which quotes some of these figures.

## Node failures

The longest write and read while one storage node fails at 19,000 writes/s, in one run of row `D2-failures` at 98ca5dd3:

| | No fault | Slow | Paused | Resumed | Killed |
|---|---|---|---|---|---|
| Write, ms | 15 | 21 | 18 | 21 | 21 |
| Read, ms | 9 | 29 | 10 | 15 | 27 |

A run at d5445a13 had writes of 440 ms after the resumption and 191 ms after the kill, for an unknown reason. [The final code](format-4-speed.md#node-failures) repeats the first.

The [failover](../../docs/internals/consensus.md#failover) of a log leader has been timed only in the simulator (2970fc11). The longest write took 380 ms
with a killed leader, 373 ms with a paused one, and 468 ms with 100 ms added in each direction.

## Sealing

At 3d7687e6, the generated metadata of 1 PB took 3.4 MB of index per TB as the limit counts it, and 4.3 MB of resident memory (the history crate's example
`sealed_index --size 1PB --group-count 32`). That ran in one process without data; no node has held 1 PB.

With real data on nine nodes, [sealing](../../docs/operations/disk-space.md#sealing) raised the write p99 from 15.1 to 15.7 ms (`AGE` of 1h) to 17.4 to 19.8 ms (3s), and the CPU time by 17%, in three runs each:

```sh
scripts/measure_sealing.py BINARY --seal-after AGE --rate 4000 --clients 256 --processes 4 \
  --cycles 6 --cycle-duration 5s --kept-cycles 6 --warmup 10s
```

## Client interfaces

Microseconds per call of `bindings/benchmarks` at 98ca5dd3, as the median of three runs on nine nodes in memory:

| | Rust, async | Rust, blocking | C | Python |
|---|---|---|---|---|
| Write 4 KiB | 723 | 712 | 675 | 729 |
| Write 40 KB | 1,324 | 1,348 | 1,498 | 1,384 |
| Read 40 KB | 342 | 324 | 345 | 330 |
| Write 64 MiB | 59,180 | 43,754 | 51,902 | 50,971 |
| Read 64 MiB | 43,838 | 37,983 | 43,537 | 45,050 |

## A storage node of 30 TB

Three nodes at commit 55002975 had the generated metadata of 30 million pieces of 1 MiB in 470,000 sparse volumes. In one run, a node served reads 16 s after its start with the
metadata in the page cache, and after 45 s without. It had compared its pieces with both peers 0.5 s later, and then took 1.3 GB, 56 descriptors
and 0.007 cores. The log groups did not know those pieces, so the figures omit the query for their states that follows a start.

## Costs that grow with the cluster

- The cluster map of 1,000 nodes and their 12,000 storage groups takes 421 KB.
- An idle storage node sends two heartbeats a second, and renews one long poll per log node every 30 s. It took 0.002 cores among 12 nodes (55002975).
- Throughput [grew linearly](earlier-large-clusters.md#throughput-and-cluster-size) from 5 to 20 machines in version 0.1.0.
- With three copies at commit 2e3176b, [50,000 writes/s and 2 GB/s](earlier-performance.md#the-full-load) took 190 storage VMs with 3 cores,
  6 log VMs with 8, and 1.8 TB of disk. Those VMs spent 70% of their CPU time outside piecelog, mostly on their virtual network and disks.
