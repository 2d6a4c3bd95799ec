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

## The cost of a call

A buffered call now runs on the session thread that has read it, the files in `/proc` stay open, and no record is saved for it. The three were timed only together.
Seconds, as the median and the range of three alternating runs on an idle machine with 32 cores, six nodes, a grid of 25 MB and data in the page cache:

| Case | GlusterFS 10.3, three replicas | `--write-back` | With those changes |
|---|---|---|---|
| Log of 2,000 lines | 0.144 (0.130-0.344) | 0.429 (0.408-0.459) | 0.210 (0.183-0.221) |
| stdio, 16 MiB | 0.366 (0.334-0.527) | 0.499 (0.467-0.511) | 0.337 (0.294-0.341) |
| Fortran, 58 MB | 0.470 (0.434-0.493) | 0.325 (0.289-0.337) | 0.237 (0.234-0.237) |
| `cp` of the grid | 0.117 (0.112-0.130) | 0.088 (0.079-0.095) | 0.095 (0.082-0.095) |
| `cdo` to NetCDF-4 | 0.229 (0.219-0.241) | 0.441 (0.374-0.456) | 0.435 (0.398-0.446) |
| `cdo` to classic NetCDF | 3.18 (2.91-3.59) | 2.07 (2.06-2.24) | 1.33 (1.21-1.44) |
| `ncks` to classic NetCDF | 0.861 (0.746-0.892) | 0.579 (0.563-0.656) | 0.457 (0.392-0.463) |

NetCDF-4 was not buffered in these runs: HDF5 truncates after its first write, and that version passed for another client's. It no longer does, which was not timed.

I expected `/proc/TID/stack` to dominate, but it takes 6% of the mount's CPU time. Wake-ups do: a write has about 1.3 context switches in the mount, and a read through a
read-write descriptor 6 more, for its fanotify event. Ignoring those events under a delegation would let a copy end early while the mount is paused.

## A crash of the mount

The buffer could be logged to the holder's memory file, and replayed under a new token. That copies all data twice more, and was not built. The mount saves only whether
a descriptor has uncommitted writes, and its successor fails that descriptor.

## Checks

The checker's replay assumes one version for each write. Files with buffered writes use whole records instead, and one rule: a read reflects every earlier write that
is known to be durable. That covers a missed recall, late data and a gap before a later write.
