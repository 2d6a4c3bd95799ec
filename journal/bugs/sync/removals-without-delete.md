# A pass removes data without `--delete`

Found by an independent test of backups.

**Symptom.** A copy that a user had renamed or linked in the target was removed. In a store, the tags of a replaced file went to the trash.

**Cause.** Ownership belonged to the inode, so each of its other paths looked like a former one. Only archives kept replaced files.

**Fix.** A copy records the hashes of its entries, and any other entry is foreign. An entry is a parent inode and a name, because whole paths would change with each move of a tagged directory.
A file with a foreign link is built anew. A replaced file with tags stays as `NAME.~N~`. The first pass after an upgrade writes each marker once, and still trusts all entries, as it does for over 1,024 links.

**Test.** `test_renamed_and_linked_copies_stay`, `test_store_keeps_the_tags_of_a_replaced_file`.
