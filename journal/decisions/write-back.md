# Write-back under delegations

**Problem.** stdio, tar, Fortran and classic NetCDF write 8 to 128 KiB at a time, and each call waited for a commit. Ordinary commands took about five times as
long as on GlusterFS, which buffers. The earlier `--batch-writes` buffered without telling the cluster, so a tag missed writes that had returned, and a late batch overwrote newer data.

## The right to buffer

| Option | Result |
|---|---|
| A lock under the mount's lease | Not built. Others would wait 60 s for a dead mount, and with a lease timeout below the validity it would be unsafe |
| A second, short lease for each mount | Not built. One revocation, or any pause of 4 s, would lose all of its buffers in that group |
| The holder's lease identifies its commits | Not built. A revoked lease needs an entry until the client confirms, and the write path replaces an ended lease by itself |
| **A random fencing token, which commits carry in `fence_count`** | Chosen. No message of the commit path changes. Other commits pay one shift and one test of an empty map |

A delegation outlives leases and leaders, and ends only when it is released or another client wants the file. An outage that nobody else notices therefore loses nothing.

The refused client sends the recall itself, from the one function that calls a group. Queues in each handler of the leader would have saved it a round trip, but needed
hooks in eight places. The same path serves the holder's own handles, so code that knows nothing of buffers is slow at worst.

A holder that still renews is never revoked, however long its commit takes. That blocks readers during a storage outage, but loses no data.

Answering reads from the buffer needs a bound on clock rates: 3 s for the holder against 4 s for the leader. A quorum check for each read would avoid it, but costs
classic NetCDF a round trip for each 8 KiB.

## When to acquire

| Option | Commands for a file with 1, 2 and 100 writes |
|---|---|
| At the open or the first write | 3, 3, 3, of which the caller waits for 2, 2, 2 |
| **At the second write, if no other client has committed** | 1, 4, 4, of which the caller waits for 1, 3, 3 |

Most small files have one write. Consecutive version numbers prove that nobody else has written, so the writers of a shared file send no acquisitions after the first.

`stat` commits the buffer instead of overlaying a size. Version, size and time then always agree, and the page cache of the latest version needs no new rule.

## A crash of the mount

The buffer could be logged to the holder's memory file, and replayed under a new token. That copies all data twice more, and was not built. The mount saves only whether
a descriptor has uncommitted writes, and its successor fails that descriptor.

## Checks

The checker's replay assumes one version for each write. Files with buffered writes use whole records instead, and one rule: a read reflects every earlier write that
is known to be durable. That covers a missed recall, late data and a gap before a later write.
