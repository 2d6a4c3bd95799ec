# The data plane on separate machines

Both runs used AMD EPYC VMs on shared hosts, whose traffic passes through software tunnels on their own cores. TLS was on, and most data fit in
the page cache. "New" is 55002975, and both builds lacked link-time optimization.

## Six storage machines

**Question.** On one machine, clients and nodes compete for the same cores, and no packet crosses a network. What peak do six
storage machines with 3 cores reach, against 97b0e16? The smallest cluster that answers it has 3 log, 6 storage and 4 client machines.

```sh
piecelog bench forecast --rate 0 --clients 1200 --processes 4 --files 3 --file-size 512MB --readers 0 --warmup 8s --duration 8s --machine-count 4
```

The retention was 3 s and the history size 0. The builds alternated, and 3 to 14% of the storage machines' time was stolen.

| | Peak writes/s, three runs | p99 at 15,000/s on the four client machines, one run |
|---|---|---|
| 97b0e16 | 14,400; 11,400; 15,400 | 1.0 to 5.7 s |
| New | 15,000; 16,000; 16,900 | 0.24 to 0.30 s |
| New, polling at most every 400 µs | 15,100; 16,100; 16,700 | 0.22 to 0.31 s |

**The target of 30,000 is missed.** At the peak, a storage machine spent 34% of its cores in the node and 39% in the tunnel, and 16% was idle.
The node takes 365 µs per write, against 385 before. In a profile, 103 µs of that were `pwritev` and `fdatasync`, of which 47 allocated and
cleared pages of the page cache. The volumes were probably still growing, which the [comparison with direct writes](../decisions/store-data-path.md) did not cover.

## Full size

**Question.** Do the two stalls of [the first run at full size](where-the-time-goes.md) remain, and does a step of 2 GB from 12,000 ranks end?
One machine cannot hold those connections and disks. The cluster, the commands and the limits are those of that run, except that the step had 30 levels and ran twice.

**These hosts were much busier: two of the three log machines lost 25 to 65% of their time,** against a mean of 9% then. The figures are therefore no comparison.
The shares are percent of the cores of a role.

| Phase | Limit | Half, 90%, last of the writer machines | Computing, sending, disk, idle, stolen | What they waited for | Why the last were last |
|---|---|---|---|---|---|
| Fill 150 GB | 5.9 s | 39, 42, 45 s | Storage 26, 30, 1, 27, 16. Writers 31, 22, 0, 30, 16 | Not determined. Clients again sent 336 GB instead of 225, and the disks held 314 | Slower machines: three of the last four lost 30 to 46% of their time, against a median of 14% |
| 45 s at 50,000 writes/s | 45 s; a write 12 ms | **It collapsed.** 557,000 writes succeeded, with a p50 of 43 s, and 2.3 million of the whole run timed out | Storage 26, 33, 1, 21, 18. Writers 47, 31, 0, 3, 19. Log 26, 18, 0, 31, 24 | The log, which had about 200 elections | All machines alike |
| Two steps of 2 GB from 12,000 ranks | 0.2 s each | Tagged after 13 and 18 s, and read after 16 and 20 s; no error, and no mismatch in 6 GB | Storage 9, 12, 2, 59, 18. Writers 29, 14, 0, 41, 16. Log 30, 13, 0, 26, 30 | The file's log, at 15,000 to 60,000 commits/s | Not determined |

The step now ends with 20,000 descriptors, although a node then has only 10,000 client connections. The reads of the collapsed run were not verified,
because its merge gave no result in time.

**97b0e16 collapses on these machines too.** One run of each build without the fill, with a timeout of 15 s, completed hardly a write. The logs had 195 elections in the new cluster and 150 in the old.

### What stands in the way

1. **Overload of the log feeds itself.** A log machine received 160 MB/s on average and up to 290, and sent 36. The commits themselves need about 30 MB/s for all three.
   The likely loop, which was not traced: a refused commit is repeated, with its inline data, after an eighth of its age and at least 2 ms (`compute_backoff`). That makes 30 attempts
   in an election of 250 ms, and 58 in 8 s, and an open loop adds 50,000 waiting writes each second. That traffic delays heartbeats, which causes the next election.
   The design to try: while a group has no leader, a client sends one long poll for all of its calls, and resumes them through a window.
2. **The fill still sends half as much again as coding needs,** in spite of the new rule for overloaded groups. Count the uploads by scheme and cause next.
3. Replace a machine that loses over 20% of its time before measuring latency. Keep it when testing overload.
