# A copy grants more access than its source

Found by an independent test of backups and an independent comparison with local file systems.

**Symptom.** Files of a private directory were readable under temporary names in the top of a target store. A directory kept its former owner. `get` dropped the ACL of a replaced file, and gave its mask to the group.

**Cause.** Temporary entries had their final modes, and directories got theirs last. "No owner" meant "unchanged". `get` copied only the mode.

**Fix.** Temporary entries are in a directory with mode 0700, which directory tags omit from format version 5. Changed permissions apply before the content. "No owner" means root. `get` copies the ACL.

**Test.** `test_user_cannot_read_a_private_file_during_a_pass`, `test_replaced_directory_loses_its_owner`, `get_keeps_the_acl_of_the_replaced_file_and_inherits_none`.
