# `tar x`, `install` and `mv` deleted the tags of their target

**Found by** a review of the manual, which stated it as a limit. These programs remove their target and create a new file, so the backup of a
renamed-over file did not apply.

**Cause.** The root group cannot tell that removal from an `rm`, which must delete the file. Keeping every removed, tagged file as a backup was
rejected, because `rm -r` would then fail on a directory that is not empty.

**Fix.** From format version 3, the mount holds a tagged file before it removes it. If the same thread creates the name again within 10 s,
`LinkBackup` passes the held file to the procedure for replaced files.

**Test.** `test_recreated_file_keeps_its_tags_in_a_backup` runs the three programs.

**Cost.** Each `unlink` on the mount takes a lookup and a listing of tags more; not measured. A removed, tagged file stays usable through open
handles for up to 10 s.

**Not changed.** A removal and a creation by different threads, or through the other clients, delete the tags. So does a rename over a
tagged file in a cluster that still has format version 1, whose replicas cannot record a backup.

**A failure between the creation and `LinkBackup`** left an empty file and no backup, as a review of the fix noticed. So did another client's
rename of the new file at that moment, without an error. The mount now links the backup first, and remembers the removed file until that has
succeeded, so a repeated creation tries again. `a_removed_file_becomes_a_backup_before_its_successor_exists` covers the root group's part. The
failure itself was not produced on a real mount.
