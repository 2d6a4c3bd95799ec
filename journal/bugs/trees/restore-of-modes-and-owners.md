# A tree restore failed on read-only entries, and kept a later owner

**Found by.** An independent test of directory tags and the trash.

**Symptom.** With a UID token, one file of mode 444 failed each fencing restore. With any token, a `chown` of an entry without an owner was not reverted.

**Cause.** Content, attributes and entries were changed regardless of the live mode. A change of attributes could not clear the owner.

**Fix.** After a denial, the restore makes an own file or directory writable, repeats the step, and later sets the tagged mode. It skips an unchanged file that the token cannot write, if its mode has no write bit. From feature level 5, a change can clear the owner; below it, the entry goes to root.

**Cost.** Up to five more requests for a read-only entry. A foreign file counts as unchanged only at its tagged version.

**Test.** `a_fencing_restore_handles_read_only_and_foreign_entries` and `a_tree_restore_reverts_the_owner_of_an_entry_that_had_none`.
