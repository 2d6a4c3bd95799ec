# Overlapping passes roll a backup back, or block its files

Found by an independent test of backups.

**Symptom.** Of two runs, the one that had scanned first published last, and both exited with 0. In a store, two updates of one file left a marker that every later run refused.

**Cause.** A pass took its target only after its scan, and took a store not at all.

**Fix.** A pass takes the target first: the directory's lock, the manifest's ETag, or a lock file in a store. Each change of the namespace has that file as a precondition, and a later pass replaces it.
A lock under a lease would make each restart wait for 60 s. A pass that has lost the file waits for its release and begins again.
This costs about eight requests per pass and two entries of a quota. `--follow` scans twice when it finds a change. A request that moves or removes a tag has no precondition, and only follows a check of the lock.

**Test.** `test_sync_concurrency.py`, `test_delayed_pass_does_not_undo_a_later_one`.
