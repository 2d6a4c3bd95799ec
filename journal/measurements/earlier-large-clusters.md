# Large clusters before format version 4

The manual had these runs until commit bb4d170a. [Later figures](component-figures.md) describe format version 4.

## Throughput and cluster size

The machines were like those of the [full load](earlier-performance.md#the-full-load): 3 log machines, 80 client
machines, and storage machines with only 2 cores and 8 GiB of memory. Each figure is from one run of
version 0.1.0 or earlier; `journal/measurements/scale.md` names the builds.

`bench forecast --rate 0 --files 6 --file-size 100MB --readers 0` for 20 s, with 16 clients per
storage machine, a retention of 3 s and a history size of 0:

| Storage machines | Writes/s | MB/s | Share of linear growth |
|---|---|---|---|
| 5 | 3,200 | 128 | |
| 10 | 6,807 | 272 | 106% |
| 20 | 12,634 | 504 | 99% |

`bench commit --clients 1600 --depth 1` reached 33,000 commits/s on one file without relays, and
107,000 with them.

With a storage node on each of 100 machines, 80 clients filled a dense 200 GB file, read a pinned
version of it and verified every byte within 219 s (`bench forecast --prefill --files 1 --file-size
200GB --read-back-duration 1h`).

## On one machine

These runs used one 32-core AMD EPYC VM with TLS on. Each figure is from one run unless it is a range.

```sh
cargo build --release -p piecelog-cli -p piecelog-client --bins --examples
```

### Up to 1,000 nodes

Each node is a process, and its data is in memory. The retention is 2 s and the history size 0. No run
had an error or a mismatch, including after the kill of a storage node. With 1,000 nodes on 100 machines
of one core each, the cluster formed, but a benchmark did not finish; the cause is unknown.

```sh
TMPDIR=/dev/shm scripts/measure_scale.py --storage-nodes 1000 -- --rate 1000 --clients 300 \
  --scan-rate 10MB --dashboards 1
```

| Storage nodes, beside 3 log nodes | 30 | 300 | 1,000 |
|---|---|---|---|
| Start of the cluster | 1.8 s | 2.0 s | 6.7 to 8.2 s |
| Write p50 and p99, in ms | 1.4, 4.7 | 1.9, 4.9 | 2.4, 6.8 |
| Heartbeats and map polls per second, at the root leader | 133 | 1,213 | 3,995 |
| Polls for compaction tasks per second, at all log leaders | 293 | 2,119 | 2,135 |
| Polls for dead pieces per second, at all log nodes | 240 | 2,400 | 6,987 |
| Repair requests per second, at each storage node | 20 | 20 | 20 |
| Most descriptors of a log node, and of a storage node | 375, 171 | 589, 153 | 1,298, 227 |
| Memory of a storage node | 43 MB | 39 MB | 41 MB |
| Memory that an idle client adds to its process, with two threads | 3.8 MB | 4.1 MB | 4.6 MB |

An idle storage node took 0.012 cores, so 1,000 of them needed more than 16 cores. The
[simulator](../../crates/sim/README.md) counts the bytes, with 6 log nodes and one client per node:

```sh
cargo test -p piecelog-server --test cluster scale:: -- --include-ignored --nocapture
```

| KB sent per node | 30 nodes | 100 | 300 | 1,000 |
|---|---|---|---|---|
| 5 s idle | 24 | 15 | 12 | 10 |
| 5 s in which each client writes five times | 35 | 27 | 26 | 25 |
| The same while a wiped node is replaced | 41 | 33 | 30 | 28 |
| Start of the cluster | 70 | 80 | 179 | 615 |
| Start of the clients | 7 | 20 | 54 | 167 |

Only the starts grow, because each node and client fetches the whole cluster map once, at 167 bytes
per node. Clients spread that over up to 64 seeds. Later they fetch only changes, every 30 s and after a
failed or slow request. A compaction worker connects to every storage node, so at most 256 nodes run one.

### 12,000 clients

```sh
PIECELOG_NODE_THREADS=6 TMPDIR=/dev/shm scripts/measure_scale.py --storage-nodes 27 --kill leader \
  --phase-seconds 10 -- --clients 12000 --processes 16 --readers 0 --rate 30000
```

Each client has its own lease and connections, and writes 1 KB at a time to one file. The file's
leader is killed during each run. No run had an error or a mismatch.

| Case | Result |
|---|---|
| Connect, open the file and write once | 3.1 to 5.4 s; up to 9.5 s while the host withheld CPU |
| 30,000 writes/s | p50 6 ms, and p99 6 to 49 ms in the seconds before the kill; longest write 2.2 s |
| 50,000 writes/s | **overload**: 39,000 to 41,000/s, with clients and nodes using nearly all cores |
| The same with `--processes 32 --phase-seconds 6`, and TCP Reno instead of BBR | 49,400/s, p50 0.33 s, longest write 2.9 s |
| Largest log node, and storage node | 12,089 descriptors and 0.8 GB; 5,040 and 0.4 GB |
| 100,000 files in one directory (`--file-count 100000`, 30 storage nodes) | created in 2.2 s; listed in 52 ms, in pages of 2,048 |

### A 200 GB file

`scripts/measure_restart.py` commits over 50 million random 4 KiB writes without their data, with a
retention of 6 s. It kills all three log nodes right after a burst of 57,000 commits/s, and drops their
files from the page cache. The nodes share one disk and 16 cores.

| | Before compaction | After |
|---|---|---|
| Memory of a log node | 1.6 GB | 1.1 GB |
| Snapshot | 0.83 GB | 0.46 GB |
| Restart until the group has a leader, or until `stat` answers | 7.4 to 9.3 s | 2.6 to 4.2 s |
| Restart until all three replicas have caught up | 7.9 to 12.8 s | |
| Replacement of a wiped log node | 15 s | |

The limit of the index counts the entries of writes at their unpacked size, which is 3.8 GB before
compaction. `log_index_charged_bytes` reports that figure, and `log_index_bytes` the packed size.
