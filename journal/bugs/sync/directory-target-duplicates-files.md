# A directory target duplicates a file for each change (open)

Found by an independent test of backups.

**Symptom.** A change of 4 KiB wrote 128 MiB on ext4, and the report said 4 KiB.

**Cause.** The new version is built beside the old one, and only reflinks can share their blocks.

**Fix.** None. An update in place would show readers a torn file, and leave one in the backup after an interruption. A spare copy would double the space for good.
The report now counts these bytes, and at most four large files are duplicated at a time.

**Test.** `test_update_of_a_file_writes_only_the_changed_range`, which is expected to fail without reflinks.
