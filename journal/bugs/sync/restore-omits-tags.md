# The restore of a directory backup omits tags that its archive has

Found by an independent test of backups.

**Symptom.** After a pass was killed between the replacement of a tagged file and the manifest, a restore exited with 0 without the tags. A missing or truncated file also lost its intact tags, and the error advised removing the archive.

**Cause.** `identify_entries` skipped an archived inode whose path another one had, or whose latest version was damaged.

**Fix.** A replaced inode with tags becomes `NAME.~N~`. A damaged file, or one that has only its link in the staging directory, is a failure and gets its newest tagged version.
That alone would revert an earlier, complete copy, so the pass omits the file if the target has a later version. It costs one listing of the staging directory.

**Test.** `test_entries_replaced_after_the_manifest_keep_their_tags`, `test_damaged_file_is_reported`, `test_damaged_file_does_not_revert_its_copy`.
