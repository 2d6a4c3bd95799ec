# `chmod -R` under a running node made its next start count as a restored copy

**Found by** an independent test of the operator's tools. It is a regression of K64's fix, before its release.

**Symptom.** `fsck` stayed clean. After a later crash of all nodes, with another member down, no group elected a leader.

**Cause.** The watermark repeated the ctime that the sentinel had at the node's start.

**Fix.** The node keeps the sentinel open, and checks its ctime every 2 s and for `fsck`. If it has changed and the path still names that inode, the node verifies
its log and snapshots from the device, and then stores the new ctime. A restore in place stays detected: the sentinel only covers the lag of the
watermark's batch number, and this write has the exact one. A stopped or paused node accepts nothing.

**Tests.** `a_running_node_accepts_a_new_change_time_of_its_sentinel`, and `a_restore_in_place_under_a_paused_node_loses_no_command` for K64. The second also passes
without the watermark's batch number, so it checks only the outcome. The original script passes. On real nodes, `cp -a` restored the directory of a paused node, which then ran for
0.3 to 8 s and restarted without the other holder of the last write. The group either waited, or served that write.

**Still open.** A deleted sentinel has the same effect. Creating it again could hide a directory that is being replaced, so that was not tried.
`a_running_node_replaces_its_deleted_sentinel` is expected to fail. No ctime can tell `chmod` under a stopped node from a restore.

A node whose groups are all idle, such as a member of only the root group, does not rewrite its generation files, so their changed ctimes still have this effect.
An independent test of the fix found that, and b3dce38 has it too. No fix was tried. `an_idle_node_accepts_new_change_times_of_its_generation_files` is expected to fail.

**Cost.** One descriptor, and one `fstat` every 2 s. If a restore under a running node reaches a segment only after the node has accepted the sentinel,
it is detected like that of a single segment: once the watermark has passed the lost batch, after at most about 100 ms.

**Later.** Both are fixed. A running node creates a deleted sentinel again, which hides no restore, because it then verifies its files and stores the exact
batch number. It also rewrites a generation file when the ctime of the other changes.
