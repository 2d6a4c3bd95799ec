# The first backup of a newly formed cluster is corrupt

Found by an independent test of backups.

**Symptom.** After a new formation from the same files and a restore, `sync` exited with 0, and the backup had the new writes on the bytes of other files.

**Cause.** An identity consisted of the configured cluster ID and the inode ID. A new formation repeats both, and the versions.

**Fix.** A target records the formation and the scope of its identities (`lineage.rs`). Another formation needs `--overwrite`, and gets a new scope.
A new scope for all targets would have copied every existing backup again. Trusting a target without a record would have kept the bug for the first pass after an upgrade. So such a target keeps its scope if one
file has the commit time of its version as its modification time, or else if all comparable copies have the right bytes. That comparison reads both sides once.

**Test.** `test_new_formation_needs_overwrite`, and `test_sync_releases.py` with the copies of fac6fc10.
