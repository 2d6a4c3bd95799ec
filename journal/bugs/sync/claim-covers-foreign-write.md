# A pass mistakes whose version a copy has

Found by an independent test of backups.

**Symptom.** After an interrupted commit, the next pass overwrote a user's write. After a recovery of the target, it refused its own versions. A small or shrunk file replaced a concurrent write.

**Cause.** The marker claimed the next version number, whoever wrote it, and a recovery skips numbers. A replacement has no condition.

**Fix.** The claim describes the commit: its kind, its sizes and the hash of a sample. The next pass checks the versions against it, and fences the file, which adds one version. A gap of over 2^32 without a version in it is a recovery.
Comparing with the source fails once its version has expired, and a commit's ID contains the secret of its lease. A pass that finds another version below its own restores that one, so its own is visible briefly.

**Test.** `test_interrupted_commit_is_told_from_a_write_of_a_user`, `test_pass_that_is_killed_after_its_commit_resumes`, `test_write_of_a_user_during_a_replacement_stays`, `test_recovered_target_is_updated`.
