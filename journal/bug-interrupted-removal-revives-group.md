# A crash during the deletion of a replica let former members revive an old membership

**Found by** an independent test of the core. It is a remaining path of K61.

**Symptom.** A log group {A, B, X} moves to other nodes while A is down. X is killed while it deletes its replica, and B is restored from an
older copy. Cut off from the others, A and B elect a leader. A client read an outdated version as the latest, and its acknowledged write was lost (3 of 3 runs).

**Cause.** X deleted its snapshot before it logged the removal. Its log then had a term and a committed index, so it did not report itself
as new, but it had no membership to report. B counted that report, and never learned that the group had moved.

**Fix.** The deletion begins by renaming the snapshot to `GROUP.removed`. A start that finds only this tombstone discards the group's log, and the
replica is new. The start does not wait for that record, because a full log needs running groups to free its space.

Rejected: logging the removal first leaves a snapshot with the old membership. Reporting every replica without entries as new would
make two members with corrupt snapshots wait for each other, although the third has everything.

**Test.** `a_partly_removed_replica_does_not_answer_for_its_voter` kills the node, or cuts its power, after each disk operation of the deletion.
It failed without the fix.

**Cost.** A rename and one more directory sync for each deleted replica, and one `unlink` for each downloaded snapshot. The previous release ignores a tombstone, so it needs no format version.
