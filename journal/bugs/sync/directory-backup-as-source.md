# A directory backup restores other bytes than it should

Found by an independent test of backups.

**Symptom.** A file that was renamed over one of equal size and time came back with the replaced bytes, and a later `chmod` was ignored. An interrupted backup, a missing or truncated file, and the tags of a subdirectory gave exit code 0.

**Cause.** Files were matched with the manifest by path, size and time, and each missing one was filled in from its newest tag.

**Fix.** `local/backup.rs` matches inodes by the journal. A file has the archived version only if its record and its change time prove that. Otherwise its own bytes are copied, as for all files of a copied backup.
An entry is filled in only if the archive has exactly its state. The other cases are failures.

**Test.** `test_sync_directories.py`.
