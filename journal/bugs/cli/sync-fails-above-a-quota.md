# Sync copies no file into a quota below its target

**Symptom.** Each such file was copied in full, outside the quota, and then failed with `CrossQuota`. Every later pass failed too.

**Cause.** Sync staged all files in the top directory, and a rename cannot cross a quota.

**Fix.** A file is staged in the nearest directory with a quota above its path. One that moves across a quota is copied again.
Staging beside the destination was rejected: a temporary link would keep a replay from removing the former directory of a moved file.

**Not changed.** An abandoned staging file with tags goes to the trash. Removing its tags first could race with another pass that publishes it.
A token with a UID is now refused before the first change. A marker that users can set would let them forge a copy for an admin's pass.

**Test.** `crates/sync/tests/test_sync_restrictions.py`.
