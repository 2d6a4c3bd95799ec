# `trash ls` and `quota ls` showed the names in an unlistable directory

**Found by.** An independent test of directory tags and the trash.

**Symptom.** A token with a UID learned the names in a directory of mode 711.

**Cause.** Both listings tested only search permission.

**Fix.** They need read permission for each directory from the requested path down, unless the user owns the entry. A removed directory counts with its former mode.

**Cost.** A user must name a path below such a directory to see the entries of others there.

**Test.** `neither_the_trash_nor_quotas_reveal_the_names_in_an_unlistable_directory`.
