# Restricted tokens

## Problem

A token had only a role. Any writer could remove an operational file, a reader could read a file of mode 600, and what a library created belonged
to root. File, inode, lease and piece IDs are counters, so a check of paths alone stops only an honest client.

## Who checks what

| Object | Options | Choice |
|---|---|---|
| Paths | Check before proposing; check in the command | In the command, and again when a pending creation is linked, because a link can be swapped in between. Queries check the tree from which they answer |
| Files | A signed capability from the lookup; the log group asks the root group | The log group asks, and caches by token and file |
| Pieces | The storage node asks the log group; a signed capability in the plan | A capability: 8 bytes of SipHash per piece. Asking would add a round trip to most fetches of a large cluster |
| Uploads | No check; a capability per lease | A capability. Without it, a client could store a piece under the next ID of another lease |
| Packs | A capability per span; the log replica reads the bytes | The replica reads. Unverified fetches return whole chunks, and decoding needs whole stripes, so spans would have needed a second degraded read on storage nodes |

The plan was a capability for files too. It fails in three ways. One that expires needs clocks and puts the root group back on the data path. One that
does not expire makes `chmod` useless against a client that has kept it. And handles come from name caches, pickles, saved mount state and URLs, each of
which would have had to carry it. The cache needs no change of any client, and costs one request per token, file and 3 s.

A cache of 5 s alone would let `chmod 600; piecelog read` succeed. So an answer counts only for connections that are older than it.

## What was easy to miss

- A spare file has a history and no inode. Passing requests on files without an inode would have let a client write into another user's next file.
- A repeated commit to a deleted file must get its stored result (I2), so those requests do pass once the log group has the tombstone.
- A removed file that is open has no path to check. The tree keeps its last path. A pinned version of a deleted file has no inode at all, so the lease records its token.
- The ID of a file with two links stands for its first entry, which may be the hidden one.
- `cp` creates a read-only file and then writes it. As in NFS, the owner is exempt from the mode, but only on a mount, whose kernel has checked the `open`.
- A relay has the credentials of a node, so it must pass the client's identity on. Relayed commits of unrestricted tokens omit it.
- The gateway's table of pins holds snapshots that read with the gateway's token. A restricted token gets a client and a table of its own.

## Directory tags

A tree has no index by file, and a removed file has no path to check. Capabilities in the tagged entries would again have had to travel with every handle.
The root group instead keeps, outside its replicated state, the sorted inode IDs of each chunk that a restricted token has needed, and searches the trees in the token's paths.
A file that still has a path is governed by that path alone, so moving it away or changing its mode also protects its tagged versions.

## Cost

`bench forecast --clients 1000 --processes 12 --warmup 4s --duration 6s` on one machine with 32 cores (AMD EPYC), with 15 nodes in `/dev/shm`
(`--log-nodes 3 --retention 3s --history-size 0`). Three alternating runs, each on a new cluster. The fixed rate also has `--scan-rate 500MB`.
The last two columns include the audit log and the rates. The first run of the first column was the first of its machine.

| | Before | Admin token | `--path` and `--uid` |
|---|---|---|---|
| Node CPU at 15,000 writes/s, s | 125.6, 94.2, 91.8 | 96.6, 91.9, 93.1 | 97.5, 94.2, 92.6 |
| Write p50 at that rate, ms | 4.69, 3.59, 3.56 | 3.73, 3.52, 3.55 | 3.67, 3.50, 3.66 |
| Read p50 at that rate, ms | 3.23, 2.68, 2.56 | 2.80, 2.60, 2.67 | 3.47, 3.29, 3.39 |
| Closed loop, 1,000 writes/s | 31.4, 36.5, 39.8 | 36.5, 37.6, 39.3 | 35.3, 37.3, 39.1 |
| Closed loop, MB read per s | 881, 975, 1,059 | 1,004, 1,001, 1,064 | 952, 943, 1,029 |
| Closed loop, read p50, ms | 14.3, 11.0, 9.3 | 9.9, 10.0, 9.8 | 14.4, 15.0, 13.4 |

Writes and CPU stay within the target of 3%, but for one run at 3.5%. Reads miss it: they take 0.7 ms longer, and at saturation deliver 3 to 6% less. A quarter of this
job's writes are inline, so the likely cause is that the replica fetches the packs before the client can fetch anything. A second request for the packed bytes, in parallel with the
client's fetches, would hide that. It has not been tried.
