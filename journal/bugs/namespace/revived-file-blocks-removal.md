# A file that a recovery revived blocks a removal before the upgrade (open)

**Found by** an independent test of `../storage/removal-drops-absent-disks.md`, whose fix caused it.

**Symptom.** At format version 2, the survivor of a log group misses the deletion of a file whose space is then freed. After `node recover`, `node remove` of any
storage node waits, although `status` and `fsck` are clean. No data is lost, and `piecelog upgrade` ends the wait within 2 s.

**Cause.** The check of a removal lists the pieces of all files of a log group. Below format version 3, `fsck` omits files without a path, and only the upgrade repeats the lost deletion.

**No fix.** The check would have to tell a revived file from one that has lost its path but is still pinned or open, and a mistake would drop the only copies of the latter.
That was not attempted, because no time remained to test it. The waiting command and the manual name `piecelog upgrade` for this case.

**Test.** `a_removal_ignores_a_file_that_a_recovery_revived_at_format_version_2` is expected to fail.

**Cost.** Such a cluster must upgrade before it removes a storage node, or stop the drained node and run `node remove --lost`.
