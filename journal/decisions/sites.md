# Surviving the loss of a site

## Problem

With one failure domain for each hall, both acknowledgements of a write could come from one hall. When the other lagged by 300 ms, the loss of the first left 32 of
1,631 acknowledged writes unreadable. Coding was off, because it needs six domains.

## The rule

An epoch tolerates the loss of any one member, and of either mirror if it counts two. A quorum stays decodable after each tolerated loss. Coverage (I8) is the dual: the
members that are silent or may have lost data must lie within one tolerated loss. For 3 copies and 4+2 this gives the old numbers, so a cluster without sites is unchanged.

The rule reads only the epoch, never the sites of nodes. A first design looked them up, but a site is configuration: a restart with another one would have changed what an old
epoch had required. Placement makes each site a tolerated loss instead, and clients skip the groups where that is false.

## Layouts

Bytes per written byte, for writes of 1 to 215 KB from clients in one hall (`scripts/measure_sites.py traffic`). They include the small pieces, which are copies.

| Layout | Stored | Between the halls | After a hall's loss, it tolerates | |
|---|---|---|---|---|
| 4+2 over both halls, no sites | 1.63 | 1.0 to 1.2 | Nothing: data is unreadable | |
| 2 copies in each | 4.00 | 2.08 | 1 node | Small pieces, and halls of two nodes |
| 2+1 in each | 3.09 | 1.64 | 1 node | Halls of 3 to 5 domains |
| 4+2 in each | 3.15 | 1.69 | 2 nodes | Halls of 6 or more |
| Three sites, 3 copies | 3.00 | 1.11 on each link | 1 node | Needs no exclusion |

Computed, not built:

- One 4+8 code over both halls also stores 3.0, and tolerates more node losses. But one hall would hold only parity, and decode every read.
- 4+5 over three sites stores 2.25. Two thirds of each read would cross sites.
- 4+2 over three sites needs all six acknowledgements, and has no redundancy after a site's loss. Existing groups are spread like that, and take no new pieces.
- Sending one copy to the other hall and coding it there would cut the traffic to 1.0. It adds a hop to each write, and a forwarding path to the storage nodes.

Reading 64 MiB moved 0.1 to 2.7 MB between the halls, against 14 to 18 MB without sites.

## Latency and outage

One machine with 32 cores, one network namespace per site, five log nodes, 2 threads per node, data on tmpfs, `--retention=2s --history-size=0`, three runs each.

At 1,000 writes/s, with all links through a relay that adds no delay or a round trip of 2 ms:

| Layout | p50 ms | with 2 ms | p99 ms | with 2 ms |
|---|---|---|---|---|
| 2+1 in each | 2.3 to 2.6 | 6.9 to 7.6 | 5.1, 5.4, 5.7 | 11.0, 12.1, 25.2 |
| 4+2 in each | 2.4 to 2.8 | 7.7 to 8.4 | 7.4, 12.0, 28.4 | 13.6, 15.7, 16.7 |

The median rises by about 2.5 round trips: the upload, the way to a leader in either hall, and its replication. The target for p99 was three round trips, 6 ms. The medians of
the runs rose by 6.7 and 3.7 ms, so it was borderline, and the relay, which is written in Python, is too noisy to decide it.

The hall of the root leader was cut off at 70% of the peak rate (9,600 to 14,000 writes/s, 4+2 in each). The longest write took 1.44, 1.52 and 2.19 s; the host withheld
38 s of CPU time during the last of these. No call failed, and the recorded histories were valid. Around the hall's return, the longest write took 0.3 to 0.85 s.

### Measured again at e641e42d

One machine with 32 cores (AMD EPYC) that ran nothing else, a release build, data on tmpfs, 4+2 in each hall, three runs.

```sh
export TMPDIR=/dev/shm
measure() { scripts/measure_sites.py "$@" --storage-nodes 6 --log-replicas 5 --init-options="--retention=2s --history-size=0"; }
measure outage --peak-share 0.7 --bench-options="--file-size 256MiB"
for ms in 0.001 2; do
    measure traffic --round-trip-ms $ms --bench-options="--rate 1000 --clients 32 --processes 2 --file-size 64MiB --duration 15s"
done
measure sealed --bench-options="--rate 2000 --clients 32 --processes 2"
```

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Peak, writes/s | 18,500 | 21,972 | 21,476 | |
| Longest write when the hall is cut off at 70% of it, s | 1.30 | 1.25 | 1.24 | 2: met |
| Longest write after its return, s | 0.72 | 0.99 | 0.39 | |
| Steal time during the peak and the outage, CPU seconds | 6.7 | 22.4 | 13.2 | |
| Write p50 without and with 2 ms, ms | 2.14, 7.02 | 2.17, 7.14 | 2.21, 7.01 | |
| Write p99 without and with 2 ms, ms | 5.30, 11.38 | 5.01, 11.41 | 5.14, 11.42 | |
| Rise of p99, ms | 6.08 | 6.40 | 6.28 | 6: missed |

No call failed, and the histories were valid. The latency runs had 0.1 s of steal time each. A write whose leader is in the other hall makes three round trips in a row, so
the target leaves nothing for the relay's timers. Meeting it needs one round trip less, or leaders in the writers' hall. Neither was built.

| Sealed: four files of 1 GiB after 22,000 overwrites, one run | Bytes |
|---|---|
| Stored per byte of the pieces | 3.007 |
| Stored per byte of the files | 3.09 |
| Space on the disks per byte of the files, with open and reserved files | 3.26 |

The target of 3 is missed, because the code alone takes 3. The pieces exceed the files by 2.8%. We attribute that to blocks that are sealed without a rewrite, whose
overwritten bytes are freed only in whole stripes, but did not count them.

## Excluding a hall

Heartbeats come every 500 ms, and pause while nodes look for a new leader, so they cannot decide within 2 s without false exclusions. The root group probes three storage
nodes per hall every 100 ms instead. Silence counts only while the other hall answers.

At first only the leader probed, and the first figures above are from that version. The timeout of 0.8 s then began after the election: one of 96 simulations stopped writes for 2.6 s,
with a slow election that the third site won. Now every replica probes, so a new leader decides at once. A replica that reaches only the excluded hall readmits nothing.

A returning hall is needed for new writes before it has copied its backlog. The other order need not converge, because repair is slower than writes can be.

## What failed

- The simulator found a panic in the client: an attempt that ended because of an exclusion still sent a request that had become due in the same tick.
- The model covers two changes with faults for mirrored copies (17 million states), and one exclusion for 2+1. Faults with mirrored codes did not finish in ten minutes, so
  only the simulator covers them.
- Mirrored groups have no subsets, so a client connects to up to 56 storage nodes.

## A returning hall wrote too much

After missing 24 MiB, repair wrote up to 4 MiB more. A log of every put showed 64 pieces that were submitted twice, each under two successive epochs about 13 ms apart.
Each node of the hall begins an epoch when it starts. That cancels the repairs of the previous epoch, but not their queued puts, which the next comparison did not see yet.

A repair now waits for the queued puts of its pieces, for at most 3 s because a disk may hang. In 12 seeds, the excess is 0 to 192 KiB: at most the shards of one failed append.
