# A crash during the deletion of a replica let former members revive an old membership

**Found by** an independent test of the core. It is a remaining path of K61.

**Symptom.** A log group {A, B, X} moves to other nodes while A is down. X is killed while it deletes its replica, and B is restored from an
older copy, or killed in the same way. Cut off from the others, they elect a leader. A client read an outdated version as the latest, and its acknowledged write was lost (3 of 3 runs).

**Cause.** X deleted its snapshot before it logged the removal. Its log then had a term and a committed index, so it did not report itself
as new, but it had no membership to report. B counted that report, and never learned that the group had moved.

**Fix.** A start discards the log of a group that has committed entries and no snapshot file, so the replica is new. It does not wait for that
record, because a full log needs running groups to free its space.

| Attempt | Result |
|---|---|
| Rename the snapshot to a tombstone | An independent test showed that a rename can need a block on a full XFS. The node exited, and again at each start |
| Truncate it to one byte | That test also showed that any tombstone misses a deletion that a crash interrupted under b3dce38 |
| Log the removal first (not built) | It leaves a snapshot with the old membership |
| Report every replica without entries as new (not built) | Two members with corrupt snapshots would wait for each other, although the third has everything |

**Tests.** `a_partly_removed_replica_does_not_answer_for_its_voter` kills the node, or cuts its power, after each disk operation of the deletion.
It failed without the fix. `a_replica_is_removed_without_a_new_directory_entry` fails with the rename.

**Cost.** A member whose snapshot file someone has deleted while it was stopped now counts as emptied. An independent test showed that the group then elects no
leader if a second member is lost, restored or has changed ctimes, which it survived before (`a_member_without_a_snapshot_rejoins_beside_a_restored_one`, expected to fail).
An empty file in the snapshot's place avoids that. The fix is kept, because the old bug lost data. No format changes.

**Still open.** A former member whose snapshot is corrupt answers without a membership too. Together with a restored one, that is two damaged disks in
one group, and it cannot be told from the case in the table's last row. `a_corrupt_former_member_does_not_answer_for_its_voter` is expected to fail.

**Later.** Format 4 [fixes what was open](../../decisions/replica-comparison.md).
