# Any user could clear the setuid bit of a file

**Found by.** An independent test that compared 42 steps of three users with a local file system.

**Symptom.** `chown(path, -1, -1)` by a user without any permission on the file changed its mode from 6755 to 755.

**Cause.** The kernel sends a `setattr` without changes for that call and before an allocation or a copy, and checks no permission for it. The mount cleared the bits for each.

**Fix.** Such a request clears them only for the owner and for root. An allocation and a copy clear them by themselves, like a write.

**Test.** `test_only_a_change_by_a_user_clears_the_setuid_bit`.

**Cost.** Another user's call succeeds without an effect, where Linux gives `EPERM`.
