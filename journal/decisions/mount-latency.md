# The latency of the mount

**Problem.** Everyday commands took 3.5 times as long as on GlusterFS, and 1.5 times with `--write-back` ([figures](../measurements/format-4-speed.md#the-mount-beside-glusterfs)).
`ls -l` took 1.9 ms per entry. The targets, 1 and 0.5, are still missed.

## Counts

These are from the kernel's tracepoint `fuse_request_send`, for an unprivileged user.

| | Kernel requests | Round trips to the cluster, in sequence |
|---|---|---|
| `ls -l`, per entry at depth 3 | 26, now 17 | A status |
| `import numpy` | 9,700, of which 8,200 are lookups and attributes | A status per `stat` and open; at first a pin, a plan and a fetch per file |
| `touch` of a new file | 7 | Two commits, two acknowledgements of notices, and two statuses, now one |
| `rm`, per file | 5 | A list of tags, a commit, an acknowledgement and the record of a rename |

On an idle VM with 32 AMD EPYC cores, Linux 6.18, and six nodes on one disk, a status takes about 0.6 ms and a small durable write 1.2 ms. Both are chains of thread wake-ups.

**The limit.** GlusterFS lists an entry in 0.08 ms, because its caches may be stale. A `stat` that reflects every write needs a status, unless a cache may delay
writers, so `ls -l` stays about 8 times slower even with free kernel requests. Likewise, a durable line of a log costs 16 of GlusterFS's buffered ones.

## One kernel request

A C program that answers only `GETATTR` after 2 µs, on that VM. Each cell has three runs, in µs per request.

| Threads that read `/dev/fuse` | |
|---|---|
| Eight, blocking | 36, 36, 37 |
| One, blocking | 59, 70, 78 |
| Eight, of which the last active one polls | 43, 57, 54 |
| **One that polls and yields** | 28, 24, 29 |
| One, pinned to the core of its pinned caller | 11, 12, 13. A mount must not pin its callers |
| One, pinned with `SCHED_IDLE`, beside a free caller | 54, 41, 37. It had 11 on Linux 7.3, but would starve under load |

Wrong guess: polling alone would do, because it gave 29 against 79 µs on a busy machine. While other threads wait in `read`, the kernel wakes
them anyway, and each has cold caches. The mount therefore parks seven threads during a series of requests from one caller.

## Each change

One binary had a switch for each change. Cells are µs per operation with `--write-back`. The two tables come from different VMs, and runs differ by 15%.

| Cumulative; three runs | `touch` | `ls -l` | `rm` | Buffered write of 4 KiB |
|---|---|---|---|---|
| Before | 5,745, 5,377, 6,525 | 2,368, 1,959, 2,279 | 4,769, 4,778, 5,254 | 106, 87, 99 |
| Polling beside blocked threads: no gain | 5,518, 5,693, 6,235 | 2,205, 2,244, 2,356 | 4,887, 4,939, 5,205 | 100, 98, 88 |
| `flush`, `release`, `forget` and cached opens without a task: no gain by itself | 5,395, 5,512, 5,922 | 2,090, 2,319, 2,379 | 5,091, 4,724, 5,203 | 95, 97, 91 |
| No status after a creation, and `EOPNOTSUPP` for security labels | 5,356, 5,332, 5,281 | 1,845, 1,966, 1,856 | 5,193, 5,611, 5,509 | 93, 103, 102 |
| Intents in batches of 20 ms | 5,021, 5,127, 5,698 | 1,706, 1,639, 1,922 | 4,636, 4,901, 5,017 | 95, 104, 98 |

A fault of the script lost half of the runs of the second table, including its baseline. Three changes therefore have no gain of their own:
boxing the futures, whose copies were 17% to 20% of the mount's profile; returning the next 32 names with a missed one; and fetching a small file during its pin.

| With all of those; two runs | `stat` of a directory at depth 2 | `ls -l` | Buffered write | `touch` | `rm` |
|---|---|---|---|---|---|
| Blocking threads | 261, 260 | 1,596, 1,558 | 111, 90 | 5,229, 5,258 | 4,359, 3,792 |
| **A prototype of the one polling thread** | 138, 117 | 1,243, 1,246 | 76, 61 | 4,517, 4,920 | 3,731, 3,814 |
| Polling for 1.5 ms instead of 0.2: not worth a whole core | 100, 111, 151 | 1,335, 1,081, 1,298 | 72, 68, 65 | 4,950, 4,624, 4,617 | 3,875, 3,376, 3,699 |
| Blocking, and no wait for the author's acknowledgement (unsafe) | 230, 228 | 1,380, 1,431 | 83, 93 | 4,088, 4,272 | 3,516, 3,625 |
| Nor for the record of the rename (unsafe) | 205, 206 | 1,247, 1,381 | 99, 93 | 3,721, 4,107 | 2,575, 2,685 |

The last two rows bound what is left in the protocol.

## Rejected

| Option | Reason |
|---|---|
| A kernel timeout for directories, even of one tick, or READDIRPLUS | It would remove most requests. But it starts when the response is written, and stops during a suspension, so a paused mount would answer `fstat` from it |
| Check permissions in the mount, without `default_permissions` | Not built. It halves the requests of a path, but the mount would have to evaluate ACLs, groups and capabilities |
| A runtime thread that also polls; two runtime threads instead of 32 | No gain beyond the noise |
| Do not read `/proc/TID/stack` | It saves 15 µs of each write, but only that file reveals io_uring |
| Clones for `copy_file_range` | The [earlier reasons](name-cache.md#opens-and-creations) hold |

## Open MPI's fixed cost

In each `MPI_File_open`, every rank creates, locks and removes `NAME.locktest.RANK`, and the kernel serializes the changes of one directory. The component `lockedfile`
does that, and provides the shared file pointer across machines, so the layer must not disable it. With `OMPI_MCA_sharedfp=^lockedfile`, one independent step of 16 ranks reached
42.5, 38.3 and 43.5 MB/s against 18.3, 23.8 and 22.3, alternately **on an overloaded machine** with a debug build of the layer.

## A second round

With `--write-back` on an idle VM, the mount's metrics gave these times per request, in ms: a status 0.55 to 0.65, a creation 2.2 to 2.4, `utimensat` 3.0 to 3.4, a removal 2.6 to 3.1,
and the first open of a small file 1.9. `ls -l` spends half of its time on the status, and the rest on 17 kernel requests.
The changes were [timed together](../measurements/mount-beside-glusterfs.md), but each concerns other rows. The geometric means did not change beyond the noise.

| Change | Row | Before | After | Decision |
|---|---|---|---|---|
| The open of a small file waits for its content, and defers the pin | mdtest-hard read, files/s | 860, 931, 834 | 1,326, 838 (with steal time), 1,282 | Kept. The default mode reached 1,272, 1,362 and 1,228 |
| Requests of helper threads continue a series | `cdo copy` to classic NetCDF, s | 1.44, 1.19, 1.33 | 1.29, 1.13, 1.30 | Within the noise. Kept, because it is one condition |
| The author of a change waits for its notice, instead of acknowledging it first | Create 300 files, s | 0.78, 0.69, 0.87 | 0.87, 0.81, 0.92 | Removed. I expected 15%. Commit "Answer the author of a change without its acknowledgement" |
| Prefetch the reads of a constant stride | ior-hard POSIX read, MiB/s | 729, 795, 710 | 842, 886, 714 | Removed. The MPI-IO row gained nothing, and fetches rose by 26%. Commit "Share the page cache of a fixed version, and predict strided reads" |

Both removed changes hide round trips, so they may gain on a real network. That was not measured.

| Not built | Reason |
|---|---|
| Prefetch the statuses of a listing, as READDIRPLUS does | A `stat` that begins later must reflect later writes, so it cannot use them |
| Let the kernel cache the entries of directories, and validate them in the `getattr` that precedes each use | It would save a third of the requests. But an invalidation needs the directory's lock, which the caller of that `getattr` can hold |
| A status in one round trip, for which the client asks a follower for its term | It changes the read path of Raft, and could save at most a quarter of `ls -l` |
