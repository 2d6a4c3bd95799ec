# A crash during the deletion of a replica let former members revive an old membership

**Found by** an independent test of the core. It is a remaining path of K61.

**Symptom.** A log group {A, B, X} moves to other nodes while A is down. X is killed while it deletes its replica, and B is restored from an
older copy. Cut off from the others, A and B elect a leader. A client read an outdated version as the latest, and its acknowledged write was lost (3 of 3 runs).

**Cause.** X deleted its snapshot before it logged the removal. Its log then had a term and a committed index, so it did not report itself
as new, but it had no membership to report. B counted that report, and never learned that the group had moved.

**Fix.** The deletion begins by truncating the snapshot to one byte. A start that finds this tombstone discards the group's log, and the
replica is new. The start does not wait for that record, because a full log needs running groups to free its space.

The first fix renamed the snapshot instead. An independent test showed that a rename can need a block on a full XFS, so a drained node exited, and again at each start.

Rejected: logging the removal first leaves a snapshot with the old membership. Reporting every replica without entries as new would
make two members with corrupt snapshots wait for each other, although the third has everything.

**Test.** `a_partly_removed_replica_does_not_answer_for_its_voter` kills the node, or cuts its power, after each disk operation of the deletion.
It failed without the fix. `a_replica_is_removed_without_a_new_directory_entry` fails with the rename.

**Cost.** One more `fsync` for each deleted replica, and one `fstat` for each snapshot at a start. The previous release takes a tombstone for a corrupt snapshot, which it replaces, so it needs no format version.
