# Backups exit with 0 although their archive has lost objects

Found by an independent reading of the code.

**Symptom.** A deleted object stayed in the manifest, and later versions were built on it. Only a restore failed.

**Cause.** A pass trusted the manifest.

**Fix.** A pass first lists the objects and reads the indexes, as the collection does, and copies the damaged versions again. `--follow` does so for at most a tenth of its time.
Finding a corrupt object would mean reading the whole archive, so that is still left to a restore.

**Test.** `test_missing_objects_are_copied_again`.
