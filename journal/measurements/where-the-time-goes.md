# Where the time goes at full size

**Question.** With 12,000 processes, 50,000 writes/s and files of 50 GB, do machines compute, send, write to disk or wait,
and which ones finish last? One machine cannot hold those connections and disks. The smallest cluster that answers it has 64
storage machines, the number from which clients use relays.

## Method

One run of 97b0e16 on 110 AMD EPYC VMs on shared hosts: 3 log machines with 8 cores, 64 storage machines with 3, 40 writer
machines with 4 cores and 300 processes each, and 3 reader machines with 4. Format version 4 has the same data plane. TLS was on,
the retention was 30 s, and each process could open 20,000 descriptors. A storage machine had 12 GiB of memory, so most data fit in its
page cache. Traffic passed through software tunnels on the VMs' own cores, and their speeds differed by a factor of 2.3. The run took 62 core-hours.

```sh
piecelog bench forecast --rate 50000 --clients 12000 --processes 300 --files 3 --file-size 50GB --prefill --readers 3 \
  --scan-rate 285MB --dashboards 39 --dashboard-rate 2 --warmup 15s --duration 45s --machine-count 43 --reader-machines 3
piecelog bench step --grid 5760x2881x5 --ranks 120x100 --processes 300 --steps 1 --readers 2 --machine-count 40
```

Each machine read `/proc/stat`, `/proc/diskstats`, `/proc/net/dev` and its processes' CPU times once a second, and each node its
request metrics every 10 s. The merged forecast had no error and no mismatch in 2.25 million writes and 44.6 GB of reads.

The limits are counted as follows:

- **A write:** `scripts/measure_latency_floor.py` on the idle cluster, the median of three machines. They had 7, 12 and 13 ms at p50, and 19, 30 and 31 ms at p99.
- **Start:** three sequential exchanges of that length, for the connection, the open and the first write.
- **Bytes:** storage machines spent 5.0 core-seconds outside the node's process for each GB that they received, and have 192 cores.
  Two disks each wrote a burst at 2.7 GB/s, so disks are not the limit. The fill needs 225 GB with coding, and the step 1.2 GB with three copies.

## Table

The shares are means over the machines of a role, in percent of their cores, up to the time at which 90% had finished. "Sending" is all
busy time outside piecelog's processes, which is mostly the tunnel and its interrupts; the kernel's TCP counts as computing. "Disk" is I/O wait.

| Phase | Limit | Half, 90%, last of the writer machines | Computing, sending, disk, idle, stolen | What they waited for | Why the last were last |
|---|---|---|---|---|---|
| Fill 150 GB | 5.9 s | 24, 25, 36 s | Storage 30, 35, 2, 22, 12. Writers 35, 28, 0, 25, 12 | Storage nodes, which took 200 ms for an upload with their disks 20% busy. Clients sent 350 GB instead of 225 | A slower machine: its host took 49% of its time, against a median of 10% |
| Start 12,000 processes | 0.04 s | 1.8, 2.4, 3.6 s | Writers 28, 14, 0, 47, 11. Storage 11, 20, 1, 60, 7 | Their own cores, for 300 processes each: some task was waiting for a core 44% of the time | Slower machines: three of the last four lost 33 to 45% to their hosts |
| 45 s at 50,000 writes/s | 45 s; a write 12 ms, p99 30 ms | 49.5 s in all. A write: p50 26 ms, **p99 2,331 ms**, longest 6.8 s. A read: 36 ms, p99 617 ms | Storage 21, 32, 3, 35, 9. Writers 29, 25, 0, 36, 9. Log 20, 18, 1, 53, 9 | In a quiet second (p50 19 ms, p99 60 ms): the network, 2 ms in a storage node and 6 ms in the log. In a stall: queues inside storage nodes | Two stalls of the whole cluster, of 8 s and over 7 s. Every writer machine had a p99 of about 2 s or more |
| An output step of 332 MB from 12,000 ranks | 0.04 s | 0.69, 0.73, 0.79 s. Tagged at 0.90 s, read at 1.92 s | Too short for these samples | Probably the one file's log: 60,000 commits, at 76,000 a second | No tail |

## What stands in the way

1. **Overload feeds itself.** During the first stall, an upload took 60 to 760 ms inside half of the storage nodes, against 2 ms before.
   Their disks were 8 to 37% busy and their CPUs 60%, so they queued without being saturated. The writers' traffic rose from 85 to 189 MB/s each,
   which fits hedges and the fallback to three copies. The trigger is unknown. The fill stored 336 GB, which suggests the same fallback.
2. **The long tail is not the problem,** except for VMs that lose half of their time. Machines either wait for storage nodes or move bytes.
3. **A step of 2 GB from 12,000 ranks never ended,** in three of three attempts with 30 levels, both strided and contiguous. In the one that was examined,
   the traffic ended after 10 s, and the collective tag then timed out with 11,377 ranks. Long polls are not relayed, and 20,000 descriptors allow a node
   only 10,000 clients, where the manual asks for 30,000. That is the likely cause, but it was not confirmed, and the smaller step did complete.
