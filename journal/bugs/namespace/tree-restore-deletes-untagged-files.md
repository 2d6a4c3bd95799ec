# The restore of a tree deletes untagged files for good

**Symptom.** `restore /run@step-6` deleted every file that was created or replaced since that tag, unless it had a tag of its own. A wrong selector could not be undone.

**Cause.** The restore sent ordinary removals, and by default the trash keeps only tagged files.

**Fix.** Those removals set `trashes_untagged_file`, so the trash keeps their files for the retention of the directory. A temporary tag on each file would need no
protocol change, but takes another commit, and would stay on a restored file.

**Test.** `a_restore_moves_the_untagged_files_that_it_removes_to_the_trash`.
