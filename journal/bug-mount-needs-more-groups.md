# `fstat` and `unlink` need more groups than before (open)

**Found by** an independent test of the fixes to the mount and the gateway, and a review.

**Symptom.** Without a root majority, `fstat` of a locked file fails. Without the file's log group, `unlink` does.

**Cause.** K97's fix reads the link count, and K7's the tags.

**Fix.** Not tried. The wrong answer and the lost tags were worse, so both fixes stay.

**Tests.** `test_fstat_of_a_locked_file_works_without_the_root_group` and `test_unlink_works_without_the_log_group` are expected to fail.

**Cost.** None.
