# A fencing tree restore succeeded, but left the writer of a foreign file active

**Found by.** An independent test of job restarts and the trash.

**Symptom.** `restore --fence` exited with 0, and another user's rank then appended to the restored tree.

**Cause.** The restore skipped each unchanged file that its own token could not write, although writers can have other tokens.

**Fix.** It skips such a file only if its mode has no write bit, and otherwise fails with the denial. Failing on every foreign file would let a shared read-only input block each restart.

**Cost.** None. A writer that no mode binds, such as one with an admin token, stays active on a skipped file.

**Test.** `a_fencing_restore_fails_if_it_cannot_fence_a_writable_foreign_file`.
