# A scan omits a replaced file or a renamed directory

Found by an independent test of backups.

**Symptom.** A run exited with 0 without the entry, and `--delete` removed its copy.

**Cause.** Both kinds of scan took "not found" for a removal. The store's also missed a move by `link` and `unlink`, and trusted a feed that had discarded events.

**Fix.** A store scan looks up the path of a vanished inode again. A local scan reads all directories a second time, and starts again if it finds an older inode at an unlisted path.
Failing for each changed directory would fail every backup of a directory that grows.

**Test.** `test_entry_that_changes_during_each_scan_is_never_omitted`, `test_successful_run_restores_states_of_the_source`.
