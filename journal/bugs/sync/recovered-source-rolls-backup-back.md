# A pass deletes the last copy of writes that a recovery has lost

Found by an independent test of backups.

**Symptom.** After `node recover` at the source, the next pass replaced the newer copies with the older versions.

**Cause.** Any version other than the copied one counted as a change.

**Fix.** Without `--overwrite`, a pass changes nothing if a copy has a version above that of its source, or one that the source has skipped. After a recovery of the root group, the first pass also refuses to
delete. Refusing after every recovery would have stopped backups that lose nothing. Only the error message tells a skipped version from an expired one.
A file that the recovery of a log group removes entirely looks like any removed file, so `--delete` removes its copy.

**Test.** `test_last_copy_of_lost_writes_is_kept`.
