# The peak write rate, checkpoints and steps on separate machines

## Problem

Coding had raised the uncapped peak rate (S8) by only 5% over df28858, against a target of 50%. The guess was that six
messages instead of three had consumed the saving in bytes. That was wrong: with inline writes, the packets per write are equal.

All figures are from AMD EPYC VMs on shared, busy hosts, with TLS. Each VM's traffic passes through a single-threaded tunnel
on its own cores. The reference cluster has 3 log nodes with 4 cores, 12 storage nodes with 3 and 6 client machines with 4.
The new build is the commit "Limit each node to two small repair rounds at a time".

## The limit

S8 with 1,800 clients, for 10 s after a warm-up of 12 s, in three alternating runs without an error. The second had uniform
offsets. Disk usage was not steady, which favors df28858, whose cleaner had barely started. Their reads were not verified.

| | df28858 | New |
|---|---|---|
| Writes/s | 27,471, 27,438, 29,745 | 35,172, 32,732, 35,658 |
| Packets that a client sends; receives, per write | 8.6; 5.8 | 8.7; 5.7 |
| KB that it sends | 126 | 68 |
| Client machines, µs per write: piecelog; tunnel | 204; 169 | 187; 130 |
| Storage machines: piecelog; tunnel | 353; 190 | 295; 152 |
| Log machines: piecelog; tunnel | 66; 45 | 75; 40 |
| Context switches per write on storage; client machines | 19; 7.5 | 21; 5.4 |
| Busy cores of storage; client; log machines | 82%; 64%; 56% | 78%; 65%; 57% |

The ratios are 1.28, 1.19 and 1.20, so the target is missed. The log leaders are not the limit, and neither is the benchmark:
generating payloads takes 2% of a client process. A client machine makes about 23 system calls per write, and the storage
machines about 37, including the tunnels'. Encryption, copies and checksums together take 13% of a client process and 7% of a
storage node, so removing a copy would gain 1 to 2%. It was not built.

**Roofline.** Six client tunnels at 130 µs allow 46,000 writes/s, and at 169 µs they allow 35,500, which is a ratio of 1.30.
The storage machines' cores allow 44,000 and 34,000. Both builds reach three quarters of that or more. Only where bytes alone count
is the ratio 1.85. Half of the cluster, with six storage nodes, gave 21,395 against 14,594 writes/s in one run, with a
client's tunnel at 90% of its core.

## Designs

The commit "Prototype variants of uploads, TCP settings and repair pacing" has these variants, and the next one removes them.
They ran on 3 log nodes with 2 cores, 8 storage nodes and 3 client machines, with 900 clients, for 8 s after 6 s, once in
this order and once in reverse. No operation failed. None was kept.

| Variant | Writes/s | Client packets per write | KB sent per write |
|---|---|---|---|
| None: coded from 16 KiB | 22,319, 19,631, 19,365, 22,662 | 13.0 | 68 to 78 |
| Reno instead of BBR | 22,554, 21,945 | 12.8 | 71, 72 |
| Coded from 8 KiB | 22,222; the second run exceeded its time slot | 13.7 | 67 |
| From 32 KiB | 21,815, 23,011 | 12.2 | 75, 74 |
| From 64 KiB | 17,345, 20,931 | 11.4 | 86, 86 |
| From 128 KiB | 18,413, 19,942 | 11.0 | 105, 103 |
| Delayed ACKs (`TCP_QUICKACK` off at each read and send) | 20,498, 21,130 | 11.9 | 78, 74 |
| Inline up to 16 KiB | 18,760, 19,233 | 11.0 | 80, 83 |
| One preferred coded group instead of two | 18,680, 19,726 | 12.2 | 101, 88 |
| One thread per node | 15,972, 16,857 | 12.5 | 114, 103 |

Saving up to 15% of the packets gained nothing. A threshold of 32 KiB is as fast as 16 KiB, but sends more bytes, which the
capped rows pay for. Where a variant sends more bytes than its code needs, hedges are the suspected cause, and they blur the
comparison. These runs precede the commit "Limit the losing hedges of a writer to its open uploads".

Not built: a storage node that encodes for the client would send 1.25 bytes per user byte, against a limit of 0.4. A narrower
code sends more bytes, like a higher threshold. The widths are compared only by counts, in `erasure-coding.md`.

## Capped disks

Single runs at 100 MiB/s per disk without an error. S4 has 900 clients and 15 s after a warm-up of 75 s. That of df28858 was 25 s.

| | df28858, skewed | New, skewed | New, uniform |
|---|---|---|---|
| S4: writes/s | 6,654 | 17,778 | 17,676 |
| S5: device ratio; disk ratio | 4.73; 8.2 and growing | 1.77; 3.49 | 1.77; 3.55 |
| S6: bytes sent by clients; by storage nodes | 3.08; 0.68 | 1.66; 0.09 | 1.67; 0.09 |

S7 had a p99 of 23, 43 and 39 ms at 4,000, 10,000 and 12,000 writes/s, for 9 s each after a warm-up of only 4 s, with all reads
verified. The latency floor had a p99 of 24.8 ms in 350 samples.

## One client's checkpoint

`bench checkpoint --clients 1 --write-size 128MiB --cycles 1` ran over a link capped at 1,000 Mbit/s, to six storage nodes on
one VM. In alternating runs, df28858 wrote 37.1, 35.6 and 39.8 MB/s, and the new build 71.3, 77.2 and 68.3 MB/s. The ratio of
the medians is 1.92, and that of the worst pair 1.72. The link allows 42 and 83 MB/s.

## A step

`bench step --grid 3600x1800x80 --ranks 32x32 --steps 3 --processes 3 --readers 2` ran once per cell on the reference cluster.
A step has 2.07 GB, or 2.28 GB with halos, in 81,920 strided writes. Cells give the median and the longest of three steps in seconds.

| | df28858 | New | Ratio of the medians |
|---|---|---|---|
| Not capped: until tagged | 2.29, 2.81 | 1.39, 1.69 | 0.61 |
| Until read | 3.25, 3.65 | 2.41, 2.57 | 0.74 |
| Capped: until tagged | 6.24, 6.42 | 3.35, 3.36 | 0.54 |
| Until read | 7.02, 7.29 | 4.55, 4.58 | 0.65 |

The target of 0.5 is missed. **Roofline:** the shards have 3.6 GB. Six client machines send those in 1.1 s at 550 MB/s each,
and twelve capped disks write them in 2.9 s. Reading then takes 0.6 s. The sums, 1.7 and 3.5 s, are 0.53 and 0.50 of df28858's
times. Writing is within 30% of its limit, but reading takes 1.0 to 1.2 s, against 0.8 to 1.0 s with copies. Reaching the target
needs readers that fetch pieces before the tag exists, while their links are idle in that direction. That was not built.
