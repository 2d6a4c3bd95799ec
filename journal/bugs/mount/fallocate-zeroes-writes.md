# `posix_fallocate` overwrote other workers' data

**Found by** an independent test: two workers each reserved a file and wrote their half, and 111 to 257 written bytes per 4 MiB were zero.

**Cause.** The mount had no `fallocate`. On `EOPNOTSUPP`, glibc reads one byte of each block and writes a zero there, which races with other writers.

| Option | Result |
|---|---|
| `stat`, then truncate | Not built. It shrinks a file that another worker extends in between |
| A commit that only raises the size | Not built. It needs format version 3, so clusters would stay exposed until their upgrade |
| **Write the last byte on condition that nobody has since the `stat`** | Chosen. It repeats after a conflict |

Other modes still fail with `EOPNOTSUPP`, for which glibc has no fallback.

**Cost.** One version of one byte, which a diff or another conditional write sees as a change. No space is reserved.

**Tests.** `test_fallocate_*` in `test_mount_change_checks.py`.
