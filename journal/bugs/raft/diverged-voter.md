# A voter keeps the history of a revived group

**Found by** the independent test that found [K61](former-member-revives-group.md), as a lead.

**Symptom.** A replica commits entries in a second instance of its group, and then rejoins the first. It counts as caught up, and `status` is
healthy. It answers stale reads from the other history, and would answer all reads as the leader. b3dce38 could revive such an instance
after crashes alone. The tests create it from block-level copies of two voters.

**Cause.** Raft identifies an entry by its term and index. Both instances continue from the same term, so they assign the same pairs to
different entries, and the leader's next append matches.

**What was fixed.** `fsck` compares the number, size and time of each file's latest version between the replicas. If they differ at first, it
reads the leader's version, waits until each replica has the leader's applied index, reads theirs, and reads the leader's again. A correct replica
lies between the leader's two answers, so neither lag nor concurrent writes give a false report. It misses a file that has since got the same
later version on both sides, and it does not compare the root group.

A digest of the snapshot was rejected. It needs all replicas to stop at one index, and an upgrade to leave their encodings equal.

**Why no automatic repair is safe.** Both histories contain acknowledged writes, and the entries that b3dce38 wrote carry nothing that names their
instance. The leader can have either. So can the majority: in two of K61's scripts, two nodes of the false group were about to become voters.
Copying either state over the other can therefore destroy the only true replica. Where the true replicas were deleted, the disks equal those of
a cluster that never had the lost writes, so nothing can detect that.

**Tests.** `cluster/diverged_replicas.rs`. The test of the report fails without the comparison.
`a_voter_of_a_rolled_back_group_serves_no_false_version` is expected to fail.

**Cost.** `fsck` sends three more requests for each file, beside its listing of the pieces. A reader's token may ask for a group's applied index.

**Later.** Format 4 [fixes what was open](../../decisions/replica-comparison.md).
