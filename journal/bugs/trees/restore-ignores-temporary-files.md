# A tree restore ignored temporary files

**Found by.** An independent test of directory tags and the trash.

**Symptom.** An fsspec writer survived `--fence` and overwrote the output of the new job. The file of a killed writer made the removal of its directory fail at each repetition.

**Cause.** The restore shared the listing of `diff`, which omits unpublished entries.

**Fix.** It lists all entries, and removes the temporary files first, so that neither a writer nor a clone can publish a remainder.

**Cost.** A restore ends the writers, clones and copies that run in its tree.

**Test.** `a_restore_removes_the_files_of_unfinished_writers`.
