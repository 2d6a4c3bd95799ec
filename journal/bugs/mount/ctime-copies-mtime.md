# `st_ctime` was a copy of `st_mtime`

**Found by** an independent test of the mount: an incremental `tar` omitted files that `cp -p` or `mv` had replaced.

**Cause.** An entry had one time, which `utimensat` set back and a rename left alone.

**Fix.** A file's `st_ctime` is the later of its commit time and a change time in the root group. Entries are encoded by position, so the change time is in
a separate table by inode ID, from feature level 3. Before the upgrade, the commit time covers `cp -p`, but not `mv`.

**Cost.** One table entry for each inode that was renamed or had attributes set, a snapshot chunk, and the request `LookupDetails`.

**Tests.** `test_every_change_advances_the_change_time` and `inode_details_need_level_3_survive_a_snapshot_and_end_with_their_entry`.
