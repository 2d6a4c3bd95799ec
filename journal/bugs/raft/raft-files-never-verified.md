# Nothing verified the Raft files of a running node

**Found by** an independent test of the operator's tools.

**Symptom.** One bit of the same entry was flipped on each of three nodes in turn. `status` was healthy and `fsck` clean
after each, and after a restart the group had no intact copy. Deleted files were as invisible.

**Cause.** A replica serves its entries from memory. Only a start read the log and the snapshots.

**Fix.** `crates/raft/src/scrub.rs` reads them from the device every five minutes and for each `fsck`, and checks their
lengths every 2 s while the log grows. The writer leaves a damaged segment, and each group releases it as it does when
the log is too long, by logging its entries again or writing a snapshot. A damaged snapshot is written anew.

**Wrong guess.** The first version checked the lengths unconditionally. An existing test requires that an idle node
does not touch its disk for a minute, so an idle node now finds a deleted file only with the full pass, or through `fsck`.

**Tests.** `a_running_node_replaces_corrupt_files`, `a_running_node_replaces_deleted_files` and
`fsck_reports_damaged_raft_files_until_they_are_replaced`.

**Cost.** Each log node reads its log, usually at most 56 MiB, and its snapshots every five minutes. The effect on latency
was not measured. `status` does not list a damaged file; the node logs it.
