# The mount

Figures are from `scripts/measure_mount.py` at 4fc54a0, on an otherwise idle 32-core AMD EPYC VM
with a local three-node cluster, TLS, 1 s retention and cached data.

## One version per reader

The kernel has one page cache and one size per inode, but two readers of a file may hold different
versions.

| Option | Result |
|---|---|
| One inode per file, direct I/O | `mmap` still uses the shared page cache, and `fstat` names no descriptor |
| One inode per version | A lookup does not know whether a reader or a writer will open it |
| **A new inode for every lookup** | Chosen. Each open has its own cache, size and write lock, so appends and extending writes also run in parallel. It costs a second lookup per open, and readers share no pages |

## One page cache for a fixed version

The lookup of `NAME@7`, or of a file of a directory tag, knows the version of every open that can follow. Those lookups return one node, and later opens share the first one's pin.

| Option | Result |
|---|---|
| Share plain names too, if the caller is in a read-only `open` | Not built. A lock moves the pin of an open, so `flock` and SQLite would get `ESTALE` whenever another process has the file open |
| Share `NAME@TAG` | Not built. The tag can move between the lookups of two opens, and a bind mount of the file must follow it |
| Passthrough to a memory file | Not built. The whole version must arrive before the open returns, and no lock could move it |
| A node number of its own | A lookup overwrites the kernel's `st_ino` with it, which a concurrent `fstat` of cached attributes could return. The node number is therefore the `st_ino`, and a name with other attributes gets a private node |

## Cached or direct reads

| MB/s by size of call, median of 5 | 1 MiB | 16 MiB | 256 MiB |
|---|---|---|---|
| Read: native, mount | 611, 885 | 925, 793 | 1,865, 871 |
| Write: native, mount | 228, 202 | 483, 514 | 705, 669 |

Very large reads at first reached only 47% of the native client. The reading thread is saturated by page cache
work: on a shared machine, `dd` got 1.0-1.2 GB/s, and 1.5-1.8 GB/s with `O_DIRECT`.

Direct I/O for all readers needs `FUSE_DIRECT_IO_ALLOW_MMAP` to keep `mmap` working. That flag
applies to the whole mount, so it also permits writable shared mappings, whose writeback overwrites
other writers' bytes in the same page. Refusing the writeback would lose the data instead. The mount
keeps the slower reads, and such a mapping fails at once.

In a profile of the reader, copying took 15 parts, adding pages to the cache 39, and freeing the pages
of the *previous* open 14, inside the next `open`. MB/s in calls of 256 MiB, median of five
alternating rounds on a shared machine:

| Design | With | Without | Decision |
|---|---|---|---|
| Free the pages of a closed snapshot in the background | 1,084 | 986 | Kept. With 16 MiB calls: 1,069 against 812 |
| Kernel readahead of 4 or 16 MiB instead of 1 | 885, 926 | 926 | No gain |
| Readahead from two helper threads, on a duplicate of the caller's descriptor | 2,581, 2,127, 1,884 | 1,547, 1,526, 1,282 | Kept. A first trial under heavy load showed no gain, and nearly ended the idea |
| `O_DIRECT` | 1,122 | 1,084 | Left to the caller |
| `FUSE_NOTIFY_STORE` from parallel threads | None | | The reader and a storing thread both waited for page locks forever, in the first run. Reverted: "Store prefetched chunks in the page cache of the reader" |

Requests above 1 MiB need the machine-wide setting `fs.fuse.max_pages_limit`, and were not tried.

## Whole calls

`/proc/TID/syscall` gives the length of a call. Where it cannot be read:

| Option | Result |
|---|---|
| Commit each request | Large appends interleave, without an error |
| Return a short write | Exact, but many programs ignore the count on a regular file |
| Refuse only requests of the maximum size | Built first. Wrong: a `writev` splits after 256 buffers, which may be 256 bytes |
| Detect a second part from the counters in `/proc/TID/io` | Not built. It too ends in a short write |
| **Refuse every such call, unless `--allow-split-calls`** | Chosen |

At first, each part was uploaded as it arrived, and the last one committed. But the kernel reports a
failure of a later part as a short write of the earlier ones (`fuse_direct_io`), so `write` claimed
2 MiB of which nothing was stored. The first part now stores the whole call from the caller's memory
(`process_vm_readv`), and the later parts are only acknowledged. Reads of the latest version had the
same fault, and the next read then continued in another version, so their first part fetches everything.

The kernel still copies the later parts of a write, now after the commit, at about 0.6 ms per MiB. That
is the remaining gap to the native client. MB/s, median of five alternating rounds:

| Change | Call | Before | After |
|---|---|---|---|
| Compare 4 KiB of the first part with the caller's memory, instead of reading it again | 1 MiB | 137 | 178 |
| Copy four chunks at a time | 256 MiB | 487 | 449 (no gain by itself) |
| Then upload 48 pieces at a time instead of 16, two runs | 256 MiB | 396, 496 | 423, 522 |

## Sizes that the kernel does not refresh

`sendfile`, `splice`, `copy_file_range` and page faults use the kernel's last known size without asking
again. `open` fetches that size before the mount pins a version, so a reader that never called `fstat`
got one version's bytes cut to an earlier version's size. If the sizes differ, the mount now pins the
version that it reported, which was also current during the `open`.

In Linux 7.3, splicing goes through the page cache even with `FOPEN_DIRECT_IO`, so it returned
overwritten bytes from a read-write descriptor. Invalidating each page after serving it would race
with the splice. The mount refuses such page reads with `EINVAL`, the error for which callers fall
back to `read`.

A call that starts at the last known size returns 0 without a request, and pages that a private mapping
has read are spliced without one. With one inode per open, this happened even after a write through
another descriptor of the same process.

| Option | Result |
|---|---|
| Give the kernel a huge size, and make it discard the size in each `getattr` response | Not built. Exact for these calls, but `SEEK_END`, the position after an append and `FIONREAD` use the same field, and nothing tells the mount when `lseek` has read it |
| Delay every write until all mounts have been told | Exact, but it is a lock on the write path |
| `FUSE_NOTIFY_STORE` of the last byte, then an invalidation | Built first. It needs a read of that byte and cannot lower a size. A mount that was killed while the notification waited for a locked page never exited, in 4 of 4 trials |
| **The mount looks the node up under a reserved name, from a thread without `/dev/fuse`** | Chosen. The response sets the size, and its new time drops the pages. A watch covers other machines |

Updating all descriptors of the mount after each extending write slowed the traces of independent rows
from 6.3-6.8 s to 7.8-9.0 s, because the leading rank extends the file with every write. A write now
waits only for the descriptors of its own process, and three alternating runs show no cost.

An update makes the kernel ignore the attributes of a concurrent `getattr`, and `lseek` then uses the
size that it has: `SEEK_END` returned 1,048,576 for a file truncated to 28 bytes. The mount therefore
sets the exact size with another update before it answers an `lseek`. Conversely, a concurrent write made
the kernel ignore 170 of 400 updates, so each is repeated until `AT_STATX_DONT_SYNC` shows it.

### The last 250 ms

The updates left a copy at the old end returning 0 for up to one watch interval, and indefinitely on a
paused or cut-off mount. `copy_file_range` clamps its length in the VFS, before any FUSE code runs.

| Option | Result |
|---|---|
| Leases on the size, which extending writes revoke | A lock on the write path, and a paused mount still outlives its lease |
| A huge size, with `SEEK_END` emulated through `ptrace` | Not built. It needs no privilege and survives the mount's exit, but an append then shows other threads a huge position and trips `ulimit -f`: likelier wrong answers than the one it removes |
| **fanotify's permission event, which precedes every read** | Chosen. It needs `CAP_SYS_ADMIN`, so other mounts refuse read-write opens unless `--allow-cached-size` |

The event comes after the clamp, and does not tell its result. What did not work:

| Attempt | Result |
|---|---|
| Allow the copy, and restart it with `ptrace` if it returns 0 | A copy between two mounts restarted forever, because the pending stop interrupts it. The mount now denies the first attempt, and restarts that |
| One group with four listeners | 200 threads made 2,200-2,600 reads/s. Each response wakes all waiters, whose arguments are unreadable while they run. Four groups that classify a batch before responding: 10,800-11,100 (shared machine) |
| A child process that keeps the group open and denies reads after the mount's exit (7765512) | Calls with unanswered events hung, and it kept mount namespaces alive. Both can be mended, but killing the service's cgroup ends the child too, so it guarantees nothing. Removed, and later [built again](#the-holder) |
| Answer the permission check of `fanotify_mark` like any `getattr` | The listener then waited for the file's log group, and the response dropped the pages |

The event costs five more thread wake-ups per read. Calls of 4 KiB per second by 1 and 16 processes, as the range of
three alternating runs on an idle machine:

| | Before (0561907) | After (322eb39) |
|---|---|---|
| Read of the latest version | 2,292-2,574; 11,038-13,248 | 1,470-1,648; 7,214-8,591 |
| Append, with the correction below | 788-887; 4,420-4,963 | 660-812; 3,212-3,560 |

Writes, pinned reads and large reads did not change beyond the noise. Latest reads of 16 MiB reach 60-65% of the native
client, before and after. One `File::read` instead of a scan in chunks gave 715 and 515 MB/s against 638 and 608 in two
noisy runs, and was slower at 256 MiB, so it was dropped.

In a CPU profile of those reads, the mount spent 22% in the kernel's copy to the caller, 15% receiving, 14% in `memmove`, 11%
decrypting and 6% on checksums. Fetching 1 MiB chunks that match the kernel's requests, 32 at a time, moves the concatenation into
the parallel fetch. It gave 768, 760 and 784 MB/s against 735, 675 and 748 (medians of nine alternating rounds, with overlapping
ranges), which is 62-67% of the native client. Chunks of 2 and 4 MiB gained nothing. None was kept.

A restarted copy was first recognized by its thread ID alone. If the kernel refused the restart before its event, the entry
remained, and the thread's next copy returned 0 whenever a concurrent `fstat` raised the size between the clamp and the event.
This was dismissed as theoretical, and a test then hit it within 200 attempts. Each entry now holds the least size since the restart.

### After the mount's exit

A terminated mount leaves a huge size on every node that reads the latest version. That seemed harmless once nothing else works, but
the mount still runs for a moment, and an independent audit of the first version (00fd2e6) corrupted files within it.

| Attempt | Result |
|---|---|
| Send it with the reserved lookup | The kernel ignored it in 15 of 15 runs with concurrent truncations, and in 1 of 15 with writes |
| Also send it in the response to a `chown`, which holds the inode lock | The size applied. But the lookup raced with `SEEK_END` (3 of 40 starved callers got 2^50 and wrote there), and a refused `io_submit` append extended the file to 2^50 bytes (30 of 30) |
| Refuse `fsync` too | `close` left the batch to `release`, which the exit did not await: lost in 9 of 20 runs |
| **Refuse all changes, await those in progress, then send it only in the response to the mount's own `SEEK_END`** | Chosen. The seek holds the inode lock, also on a read-only mount. None of those reproductions fails |

Awaiting the writes also ended two older faults: SIGTERM lost batched writes that had returned (9 of 20 runs), and shortened calls of 3 MiB
(4 of 20). The exit now takes the operation timeout if a write cannot reach the cluster, and took 8.8 s with 4,000 descriptors on a busy machine.

On Linux 7.3, `MAP_POPULATE` of an uncached page spins until its process is killed once the mount has exited, also before this change.

### The holder

After SIGKILL, Linux closes the groups and allows every read. Dropping the child process because it could be killed too was wrong: a crash,
the OOM killer and `kill -9` end one process. The two faults of the first attempt, and the cgroup:

| Problem | Solution |
|---|---|
| Events that the mount had received hung | The holder denies descriptor numbers 0 to 36,863 in each group, and the mount keeps its numbers within them |
| The holder kept its mount namespace, and so the mount, alive | It moves to an empty namespace once the mount has exited. Unmounting the dead mount instead would let programs write into the directory beneath |
| Killing the cgroup ends both | systemd's descriptor store keeps the groups, and the next mount denies their events. Tested against a mock of the protocol, not a running systemd |

The holder first polled each group's `fdinfo` for the mark of the superblock. That passed twice on 32 cores, and deadlocked in the first run on two:
`fanotify_show_fdinfo` holds the group's mutex while it drops the last reference to the inode of an evictable mark, whose eviction takes that mutex.
The holder and the closing process could not be killed. The holder now waits for inotify's `IN_UNMOUNT`.

Any other reader of that `fdinfo` can hit the same deadlock. Marks that pin their inodes and are flushed periodically would avoid it, but a read
during the flush could then see the ignore mark of group 0 and miss the mark of its own group. [A later change](../bugs/mount/fdinfo-deadlock.md) removes each mark instead.

If every process with the groups is killed, Linux allows the reads, and no user-space design changes that.

## The truncation after a failed write

When an asynchronous write beyond the cached size fails, `fuse_direct_IO` truncates the file to that size. The mount obeyed, so a refused
`io_submit` append removed another machine's acknowledged append (10 of 10). The request equals that of `ftruncate`.

| Option | Result |
|---|---|
| Refuse a truncation that follows a failed write | Misses a write that fails inside the kernel. Kept for callers that `--allow-split-calls` admits |
| Refuse it if the caller is in `io_submit` | Misses the callers that cannot be traced, all of whose writes fail |
| Accept it only from a caller in `ftruncate` with that length | An io_uring write that failed during `ftruncate` of another file emptied this one (5 of 5) |
| **Also require that the call's descriptor names the file** | Chosen |

## Requests from another call

A linked io_uring request runs in its thread at the end of any system call, so `/proc/TID/syscall` shows that call. During a `read` of
64 KiB from a pipe, a write of 4 KiB of zeros stored 64 KiB (8 of 15). The mount now compares the direction and, if the call is longer
than the request, the file and the offset. A call of one request skips the latter, because its descriptor may have been closed meanwhile.
A coincidence in these values is still accepted. `/proc/TID/stack` would be exact, but needs root and an optional kernel feature.

The same audit found that `io_submit` ignored `RWF_APPEND`, and that the kernel cleared a setuid bit by storing its cached mode.

### Abandoned calls

The kernel ends a call at an inaccessible page without a request. The mount matched the remainder by thread and offset, so the thread's next
read there got old bytes, and its next write was acknowledged but not stored. All 17 cases of the new test failed.

| Option | Result |
|---|---|
| Expire the remainder | Not built. The next call can come sooner than the next part |
| Compare the line in `/proc/TID/syscall` | Not built. A loop around `read` repeats it exactly |
| The call counters in `/proc/TID/io` | Not built. One more way to inspect callers, and it misses `io_submit` |
| **Inspect the first request again for each part** | Chosen. A call that begins at the old offset would have replaced the remainder with its own first request |

Two cases have no offset that tells them apart. An append keeps its data, and a part that differs from it but equals the start of the buffer
begins a new call. An `io_submit` with a block that begins in the remainder of another is refused. The entry of a restarted copy needs no
such check, because the least size since any earlier call of the thread is a valid bound.

## The position after an append

The kernel sets it to its cached size plus the length, so concurrent appenders that index their records with
`lseek` got each other's offsets. `SEEK_CUR` sends no request.

| Option | Result |
|---|---|
| `FOPEN_NONSEEKABLE` | Exact by refusal, but `ftell` fails for a single appender too |
| Seek a duplicate of the descriptor, queued on the kernel's position lock | Not built. The caller's next call can take that mutex first |
| **Stop the caller with `ptrace` at the end of the call, then seek the duplicate** | Chosen, and only when the offsets differ |

The first version deadlocked with `execve`, which holds a lock of `ptrace` while it waits for the appender. It
also moved the position of whichever file had taken the descriptor's number through `dup2`. The seek is now a
`SEEK_DATA`, which reaches the mount with the handle.

## Directories

A directory node was only a path. After another machine had renamed the directory and created a new one
there, `rm x` in the old working directory removed the new directory's file. A node now has the root
group's inode ID, and the permission check that precedes each operation compares it. That check
is not atomic with the operation, so the root group checks the ID again when it applies it (namespace.md,
"Preconditions"). `mkdir` returns a node without an ID and with a TTL of 0, because a second lookup could fail
after the directory was created.

## Locks

The kernel sends the release of a `flock` after `close` has returned, so a program that reopens a
file could conflict with itself. A non-blocking `flock` waits 250 ms for that reason.

Writes under a lock first went through the lock holder's handle. That handle also carried its fence
count, so a fenced descriptor could write while a newer one held a lock. They now share only the lease.

Locks on read-only descriptors at first left the pin alone, and a shared one did nothing. A counter under
`(flock 9; read n <&9; ...) 9<file` lost half of its updates, because each reader had pinned its version
before it waited. A `flock` now moves a pin that is still unread. A shared one takes a range beyond all offsets,
which only an exclusive `flock` of another snapshot covers, so it still never conflicts with a writer. That rule
has a price: a read-only SQLite connection saw half a transaction in 21 of 229 queries, and a read-write one never.

A shared `fcntl` lock is therefore a real lock now, and moves a pin even if it has been read.

| Option | Result |
|---|---|
| Make the descriptor read the latest version | Not built. Direct I/O is chosen at the open |
| Move only the pin of the locking descriptor | Not built. SQLite takes one lock for all connections of a process |
| Also move pins at exclusive locks | Not built. ROMIO's write locks would move the snapshots of its ranks |
| **Move all pins of the process on the plain path** | Chosen. An open that is concurrent with the lock checks again at its end |
| Refuse the role `reader`, which could not lock | It would have ended SQLite on such mounts. That role may now take shared `fcntl` locks, and so delay writers that lock |

A pin stays consistent when its lock expires, but a read of the latest version does not. Under an `fcntl` lock, such a read confirms the lease
afterwards, at the cost of one round trip.

## Batching

Seconds to replay traces of 16 ranks through two mounts, one run each:

| Trace | Default | `--batch-writes` |
|---|---|---|
| Fortran direct access, rows of about 720 B | 12.14 | 1.00 |
| Independent HDF5 | 12.19 | 0.97 |
| Independent ROMIO with sieving and locks | 2.58 | 2.62 |
| Collective MPI-IO | 0.20 | 0.20 |

Batching stays optional, because Fortran never calls `fsync` and a tag would miss its writes.
