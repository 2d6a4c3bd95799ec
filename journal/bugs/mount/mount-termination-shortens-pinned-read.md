# SIGTERM of a mount ends a read of a pinned version with a short count

**Found by** an independent test of the mount. The previous release has it too. **Open.**

**Symptom.** One `preadv` of 64 MiB returned 7 to 33 MiB without an error, in 5 of 5 runs. A Fortran loop got an end of file after its first record.

**Cause.** The shutdown waits only for calls on descriptors of the latest version. The kernel serves a pinned version from its cache
and reports no end of a call. When the next page request fails, it returns the bytes that it had copied.

**Fix, which failed and was undone.** In 9187ac2, the shutdown ran the barrier of a shared lock (`wait_for_reads`) for each pinned open without mapped pages.
That drops the pages, so that a new read fails at its `getattr`, and waits for the reads in progress. The original script then got whole reads in 5 of 5 runs.
An independent test of the change found two worse bugs:

- Processes died of `SIGBUS` on pages that they had mapped. The check for mappings missed addresses below 0x10000000, and forked children whose pages came
  from the cache. The mount cannot find every such child, because an orphan has no link to the opener.
- A blocked `sendfile` or a stopped reader delayed the stop by one `--timeout` for each 16 opens, and 2,000 mapped files by 53 s. systemd's SIGKILL
  then lost the pending batches.

A deadline would bound the second, but any complete fix must drop the pages, which causes the first. A token for each page request would not do: the mount
could exit between two of them. At a SIGKILL no fix is possible, because no process of the mount is left to correct the count.

**Test.** `test_running_read_returns_no_short_count_when_the_mount_exits` is expected to fail.
`test_mapped_pages_of_a_pinned_version_outlive_the_termination` guards the mappings.

**Cost.** None: nothing changed.
