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
