# After `node recover`, stale reads of a renamed file need a lost version (open)

**Found by** an independent test of the fix for the barriers of renamed directories.

**Symptom.** The survivor had missed the writes before `mv /draft /final`. When the group later lost its majority, `read --allow-stale /final` timed out.

**Cause.** The entry records the version at the rename as the minimum for stale reads. A recovery lowers only the barriers of directories.

**Fix.** Not tried. The recovery would have to lower the version in each entry of the group's files.

**Test.** `a_renamed_file_needs_no_version_that_a_recovery_has_lost` is expected to fail.

**Cost.** None, because nothing was changed.
