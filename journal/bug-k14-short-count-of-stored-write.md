# A write whose buffer is revoked stores more than its count (open)

**Found by** a review of the manual, and reproduced: a call stored 32 MiB and returned 31 MiB. Another thread must unmap or protect the buffer during the call.

**Cause.** The mount stores the whole call at its first request. `fuse_direct_io` (fs/fuse/file.c) leaves its loop without a request when `fuse_get_user_pages` fails, and
returns the count so far.

| Option | Why it was not built |
|---|---|
| Commit at the last request | The same loop then reports a failed commit as a short write of data that was never stored (mount.md, "Whole calls") |
| Replace the result through `ptrace` | Nothing announces the failure, so the mount would have to attach to every large write of every program |

**Test.** `test_count_of_an_abandoned_write_is_what_it_stored`, expected to fail.
