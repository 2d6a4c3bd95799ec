# A hold changed what the removal of a file does

**Found by.** An independent test of directory tags and the trash.

**Symptom.** Two losses while any mount had the file open. A tagged file whose tag expired before the close never reached the trash. A library handle kept appending to a removed or replaced file, and the close deleted those writes.

**Cause.** The log group learned of the removal only when the last hold ended.

**Fix.** From feature level 5, a held file always gets the intent `Release`, which ends only after a `TrashHistory` with `is_held`. The answer decides that the trash keeps the file. The log group also marks the file as unlinked, and refuses the changes of leases with `needs_linked_files`, which all clients but mounts and the MPI-IO layer request. A replaced file that the trash keeps stays writable, as it does without a hold.

Keeping every file that is written after its removal was rejected, because scratch files are used that way. A check in the leader was rejected, because it could refuse the repetition of an applied commit.

**Cost.** The removal of a held file takes one more command in its log group and in the root group. Clients of format version 4, and leases from before the upgrade, keep the old behavior. The removal by a mount returns before the mark.

**Test.** `a_held_file_stays_in_the_trash_if_it_had_a_tag_at_its_removal` and `a_hold_lets_only_mounts_change_a_removed_or_replaced_file`.
