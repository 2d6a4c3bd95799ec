# Distributing the cluster map

## Problem

The map grows with the number of nodes, and so does its rate of change, because every restart
begins new storage epochs. Sending each version whole to every node would grow as the cube.

## Options

| Option | Result |
|---|---|
| Each node keeps the differences between the maps that it has seen | Wrong: a node that skipped a version misses a value that changed and changed back, and a requester at that version keeps the stale value |
| The root leader pushes updates | Needs a second connection to every node |
| **The map carries a journal of its last 1,024 changed keys, and nodes long-poll the root leader** | Chosen. Any holder of a map serves updates without further state |

A node pauses 0.2 ms per member of the cluster between updates, which caps the leader at 5,000
updates a second.

## Figures

`journal/measurements/earlier-large-clusters.md` has the traffic of 30 to 1,000 nodes. The start is quadratic in total, once, because
every node must learn the whole map. So must every client: 12,000 of them fetch 2 GB from a cluster
of 1,000 nodes. Partial maps for clients would remove that, and have not been built.

With 300 node processes, a storage node had 430 descriptors under a light load. Each node ran a
compaction worker, which fetches from all others. At most 256 nodes now run one. A limit of 32 would
concentrate 400 MB/s of compaction on machines that can spare about 10 MB/s each.

A benchmark against 1,000 nodes had once not finished. We suspected the map, but no request rate grows
faster than the node count. An idle node takes 0.012 to 0.02 cores on these VMs. On 16 cores the
cluster did not become ready within 60 s, and on 32 it did so in 8 s and served writes at a p99 of 7 ms.

12,000 clients took 30 s to start on 16 cores. Half of that was P-384 again, this time as the first
key exchange group of the TLS provider. With X25519 they took 9 to 10 s.

At 50,000 writes/s they need 200,000 requests a second that nothing can batch. The profile is flat, at
about 100 µs per request for both sides. On 16 cores the cluster managed 12,000 writes/s. On 32:

| Congestion control | Client processes | Offered | Achieved | p50 |
|---|---|---|---|---|
| BBR | 16 | 50,000 | 38,900 and 41,400 | 5.3 and 3.7 s |
| Reno, while the host withheld a third of the CPU | 16 | 50,000 | 20,700 and 28,900 | 7.8 and 5.4 s |
| Reno | 12 | 50,000 | 46,600 | 1.8 s |
| Reno | 32 | 50,000 | 49,400 | 0.33 s |
| Reno | 16 | 40,000 | 40,000 | 0.32 s |

The runs of 40,000 and more fell behind in seconds 3 to 6, probably while the clients opened their
remaining connections.
