# SIGTERM of a mount ended a read of a pinned version with a short count

**Found by** an independent test of the mount. The previous release has it too.

**Symptom.** One `preadv` of 64 MiB returned 7 to 33 MiB without an error, in 5 of 5 runs. A Fortran loop got an end of file after its first record.

**Cause.** The shutdown waited only for calls on descriptors of the latest version. The kernel serves a pinned version from its cache
and reports no end of a call. When the next page request failed, it returned the bytes that it had copied.

**Fix.** The shutdown runs the barrier that a shared lock uses (`wait_for_reads`) for each pinned open. That drops the pages, so that a new read
fails at its `getattr`, and waits for the reads in progress. A token for each page request would not do: the mount could exit between two of them.

**Still open.** The barrier omits a version of which a known process has mapped pages, because dropping those would kill that process with
`SIGBUS` after the exit. A read of such a version can still be short. So can any large call at a SIGKILL, where no fix is possible:
the kernel returns the count, and no process of the mount is left to correct it.

**Test.** `test_termination_completes_a_running_read_of_a_pinned_version` got 18 of 256 MiB without the fix. The original script now gets
whole reads in 5 of 5 runs. `test_mapped_pages_of_a_pinned_version_outlive_the_termination` guards the exception, and
`test_running_read_returns_no_short_count_when_the_mount_exits` is expected to fail.

**Cost.** None while the mount runs. A stop waits for running reads, up to `--timeout` for each 16 opens, and inspects the threads of their processes.
