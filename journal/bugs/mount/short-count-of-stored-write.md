# A write whose buffer was revoked stored more than its count

**Found by** a review of the manual, and reproduced: a call stored 32 MiB and returned 31 MiB. Another thread must unmap or protect the buffer during the call.

**Cause.** The mount stores the whole call at its first request. `fuse_direct_io` (fs/fuse/file.c) leaves its loop without a request when `fuse_get_user_pages` fails,
and returns the count so far.

| Option | Result |
|---|---|
| Commit at the last request | The same loop then reports a failed commit as a short write of data that was never stored (../../decisions/mount.md, "Whole calls") |
| **Replace the count and the position through `ptrace`** | Chosen. It was first rejected, because nothing announces the failure, so the mount must attach to every write with several requests |

**Cost.** A thread and a stop of the caller for each such write. In alternating calls on an overloaded machine, with a debug build, the median rose from 16.0 to
17.9 ms for 1 MiB, and from 56 to 60 ms for 8 MiB.

**Remains.** `io_submit`, callers with a debugger, and architectures other than x86-64 still get the short count.

**Test.** `test_count_of_an_abandoned_write_is_what_it_stored`.
