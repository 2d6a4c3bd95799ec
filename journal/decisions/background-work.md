# Background work follows changes

**Problem.** Three costs of a storage node grew with what it stored or with the size of the cluster, although nothing happened.

- It asked each log group three times a second, and each peer once a second per shared group. That would be 590,000 calls/s among 1,000 nodes.
- Members looked up each recent piece of each peer in the index (6% of the main job's profile), and listed all pieces at each epoch and every hour.
- Maintenance cloned all volumes several times every 250 ms: 0.66 cores at the volume count of 10 TB.

## Log groups

| Option | Result |
|---|---|
| One long poll that carries the cursors of all queues | 256 groups times 48 storage groups per request, and a group that waits for a voter would block the others |
| Events filtered by storage group | The poll would have to restart whenever a node gets the first piece of a group |
| **One long poll per log node that only names the active groups** | Chosen. The requests that justify a deletion (I6) are unchanged, so a lost event costs only time |

While a poll fails, the groups of that log node are polled as before. Under load, a node runs at most 64 small rounds a second for all
groups together, so its requests do not grow with their number.

## Recent pieces

Digests do not help here: under load, the ranges with recent pieces never match. The cost was the lookup, with about ten cache misses, and not the IDs.

| Option | Result |
|---|---|
| An invertible Bloom table of arrivals | With 48 groups per node, a table is as large as a second of IDs |
| Announce only to the next two members | Fails if shards arrive far apart: a member skips an undecodable piece, and is not told of the shard that completes it |
| A long poll per pair of peers | 120 idle connections per node, each with keepalives |
| **Push the IDs once per peer, and filter them by a hash set of recent parts** | Chosen. An idle node sends nothing. After 15 s without contact, the sender asks for a comparison instead |

## All pieces

The index keeps a sum of hashes for each partition and each run of 64 pieces. Equal totals end a comparison with one request. Otherwise the peer sends the digests of
ranges of 256 pieces, and only those that differ are listed. Hash buckets were rejected, because the deaths that members learn at different times would
spoil all of them; ranges of IDs follow leases, so they spoil only those of recent data. The halves of a split group share an origin, so their digests
are computed from each piece, without lookups.

The model detects a peer that leaves the parts of its earlier slots out of a digest. It does not detect a member that counts its own shards of other slots, because two changes then lose
only one shard. A test of the store covers that.

## Volumes and starts

Each mutable access queues its container, and totals and rankings account only for the queue. The bit per row that marked indexed pieces took 53 bytes per shard of 1 MiB, twice as much as
the index; large pieces now have a list of offsets. A start spent its time on five thread switches per volume, so 16 readers now make their system calls directly.

## Figures

Single runs on a machine whose 32 cores other work kept busy, so the CPU figures are upper bounds.

| | Before | After |
|---|---|---|
| Idle storage node, among 12 with 32 log groups: cores, thread switches/s | 0.052, 618 | 0.0030, 57 |
| The same: requests/s of a storage node, to log nodes and peers | 151 | 3 |
| Start with 30,000 generated volumes: CPU s, before and after the direct system calls | 7.8 | 2.2, scaled from 100,000 |
| 470,000 generated volumes (31 TB) in memory: serving, ready | 69 minutes, extrapolated from small pieces | 28.1 to 28.6 s, 28.6 to 29.2 s |
| The same: memory, idle cores, CPU s of a peer for the comparison | | 1.3 GB, 0.005, 0.1 to 0.4 |

The volumes were sparse files with one superblock and one directory, and 63 copies of 1 MiB each. One thread fills the index, which takes most of the start.

On an otherwise idle machine, an idle node took 0.0021 cores. The large node served after 16 s from the page cache, and **after 45 s from a disk, with 173 CPU s; the target is 30 s**.
Without the readahead of the kernel, it [took 38 s](../measurements/capacity.md#the-start-of-a-storage-node).

Call stacks of all nodes at 20,000 writes/s (12 storage nodes, 3,000 clients, data in memory, three runs) give **25 to 26.5 µs per write; the target is 15**.
The earlier figure of about 50 is from another profile, because `perf` failed on the old build. Neither includes the socket calls, now of 800 requests/s.

| | µs per write |
|---|---|
| Deleting pieces and releasing chunks, mostly cache misses in `SequenceMap` | 11.8 to 13.0 |
| Announcements, half of it in the recipient's handler | 7.8 to 8.3 |
| State queries and death queues | 2.6 to 2.8 |
| The search for dead chunks | 2.4 to 2.7 |

## The square of the node count

With polling, 1,000 nodes sent 13,000 requests a second to three log nodes, which had one core each in the run that did not finish. Now they send 2,300, nearly all heartbeats.
Each rejoin and each completed change was also a map version, which every node copies: the simulator counted 443 versions for a restart of 94 storage nodes. The root now batches them.
Each node and client still fetches the whole map once.

**A wrong guess.** With one long poll for the map, a node became ready at its first update instead of after a heartbeat interval. A rolling restart then stopped the next
node while clients still waited to reconnect, and a write took 250 ms. The first exchange lasts an interval again.

## What still visits everything

- The scrubber, at its rate.
- A start reads every directory, and asks the log groups about every piece in the background. The backstop repeats that at a mean of 1,000 pieces/s.
- The search for deleted files, at 2,000 files/s.
- The sweep for dead chunks after a restart or an election, which skips sealed blocks. Asking a peer for its released chunks would avoid it, but would delete data on another word than the log group's.

## Not built: uploads after a restart without the root group

A simpler design than that of [parts by slot](parts-by-slot.md): a listing counts only once its node has stored the map of the new epoch, and a member that confirms an old epoch
for a restarted peer no longer counts as intact for it. It still needs a seal that full and read-only disks can store, or their groups could not be evacuated.
