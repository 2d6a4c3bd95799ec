# A second rename detached the mounts below a directory

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** A tmpfs there lost its content.

**Cause.** A regression of the check for competing renames, which kept the path from before the thread's own rename.

**Fix.** A rename updates that record.

**Tests.** `test_submount_survives_two_renames_by_one_thread`.

**Cost.** None.
