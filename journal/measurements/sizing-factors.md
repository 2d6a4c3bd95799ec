# The factors of the sizing guide

The [guide](../../docs/operations/sizing.md) rounds these figures. Its example is a calculation: no cluster has held 100 TB of data.

| Factor | Source |
|---|---|
| Disk per retained byte under overwrites: 4 and 6 | 3.93 to 4.14 coded, and 5.0 to 5.5 with copies, in [format version 2](earlier-performance.md). The [full load](full-load.md) retained 270 GB besides its pins, and used 0.69 to 1.0 TB |
| Disk per idle byte: 1.7 and 3.2 | 1.63 [stored](../decisions/sites.md#layouts) with coding, or 3, and the 5% of dead space that an idle store may keep |
| Written bytes: 2 and 3.3 | Device ratios of 1.94 ([scoreboard row D4](../../docs/reference/performance.md)) and [3.27](../decisions/volumes.md#under-a-cap-on-iops). Clients sent 1.67 and 3.05 |
| 25 disk requests per MiB | A saturated disk with coded groups; 10 to 16 with copies ([piece store](../../crates/storage/README.md#space)) |
| CPU per write: 1, 0.15 and 1 ms | The processes' shares in the [second run at full size](full-load.md#second-run): 25% of 192 cores, 31% of 24 and 34% of 160, at 49,400 writes/s. The tunnel took as much again. On one machine they are [0.45, 0.16 and 0.37 ms](format-4-speed.md) |
| Five voters: a third more log CPU | [208 to 230 µs against 165 to 181](../decisions/five-voters.md#the-cost) |
| 3 GB for a log node | 3.4 GB in that run and 2.9 in the third, of which the index should explain 0.6 |
| Index per TB: 2,400 and 6 MB | [Generated metadata](../decisions/sealing.md#figures), with pieces of 40 KB and of 1 MiB |
| 300 bytes per file | [253 B](../decisions/idle-files.md) in a log group, and [298 B](../decisions/inode-table.md#measurements) in the root group |
| Layouts and latency of sites | [Measured on one machine](../decisions/sites.md#layouts) |
| 60 KB per client | Below |

The guide used to plan 3.2 bytes of disk per retained byte with coding. That was 1.6 stored bytes and as many dead ones, a calculation that every measurement under overwrites exceeds.

## Memory per client

One run of a debug build of fac6fc10, on three nodes with both roles and TLS. The figure is `RssAnon` of each node, beside its metric `piecelog_connections`.

```sh
piecelog bench forecast --clients N --processes 2 --rate 200 --write-size 8KiB --file-size 4MiB --readers 0 --orphan-rate 0
```

| Connections of a node | MB on the three nodes | KB per added connection |
|---|---|---|
| 5 | 56, 63, 63 | |
| 1,009 | 130, 134, 122 | 59 to 73 |
| About 2,640 | 222, 214, 195 | 50 to 64 |

That includes the clients' leases and the first growth of buffers, so it is an upper estimate for a connection alone.
