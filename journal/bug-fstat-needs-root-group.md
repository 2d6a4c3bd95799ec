# `fstat` of a locked file needs the root group (open)

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** Without a root majority, it fails after the timeout.

**Cause.** K97's fix reads the link count.

**Fix.** Not tried. Two holders of one lock were worse, so that fix stays.

**Tests.** `test_fstat_of_a_locked_file_works_without_the_root_group` is expected to fail.

**Cost.** None.
