# `fstat` of a locked file needs the root group

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** Without a root majority, it failed after the timeout.

**Cause.** K97's fix reads the link count. A stale one would give a lock file two holders.

**Fix.** A mount marks a file in its log group before it removes it under a lock. Without that marker, `fstat` shows the last known count.

**Remains.** Before format version 3, the marker ends with its lease, and without any node it cannot be read. No safe fix was found, and none was built:

| Option | Why not |
|---|---|
| Trust a count that was fetched after the last lock | SQLite locks before each `fstat`, so it would still fail. Fetching the count with every lock costs a request to the root group |
| Report no link | That is a wrong answer |

**Tests.** `test_fstat_of_a_locked_file_works_without_the_root_group`. `test_fstat_of_a_locked_file_works_without_any_node` is expected to fail.

**Cost.** Such an `fstat` takes 1 s.

## The last known entry was a wrong answer

**Found by** the promises check, which had to excuse any link count after an `fstat` of 1 s. That time also passes beside a healthy root group: while the
mount is paused or cut off, or while its lookup waits for the lease of another mount.

**Fix.** `fstat` always waits for the root group, and the marker is gone. No rule can tell a lost majority from a partition behind which a removal completes.
`ftruncate` no longer fetches the entry, so reads, writes, seeks, truncations and locks still need no root group.

**Test.** `test_fstat_without_the_root_group_shows_no_old_link_count` replaces the tests above.
