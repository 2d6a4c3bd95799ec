# A lost tree of a directory tag blocks an archive

Found by an independent test of backups.

**Symptom.** Backups exited with 0, but a restore stopped at that tag, and `--delete` could not remove it.

**Cause.** The damage was only logged, and the removal read the lost tree to decrement `tree_count`.

**Fix.** A pass fails while the archive keeps such a tag. Its removal counts the remaining trees again, which reads each once.
The deletion of unused objects and the comparison of formations skip lost objects too.

**Test.** `test_lost_directory_tag_is_reported_until_it_is_deleted`, `test_lost_index_does_not_fail_later_backups`.
