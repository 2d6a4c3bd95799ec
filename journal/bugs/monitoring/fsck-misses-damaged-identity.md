# `fsck` and the scrubber missed a damaged identity

**Found by** an independent test of the operator's tools.

**Symptom.** One bit of `identity` flipped on a running node, and `fsck` stayed clean. After a power failure in which a second node lost its disk,
the first took a new identity too, and no group had a leader again.

**Cause.** Only a start read the file, and it replaces a damaged one with a new ID. K69's fix covered only the Raft log and snapshots.

**Fix.** Every node reads the file from the device every 5 minutes and for `fsck`, and stores it again from memory. It does not if `lock` is gone
too, because an emptied or unmounted directory needs a new identity, nor after it has discarded the identity itself.

**Tests.** `fsck_reports_and_replaces_a_damaged_or_absent_identity`, `a_running_node_replaces_a_damaged_identity` and
`a_directory_that_is_emptied_under_its_node_gets_no_identity`.

**Not changed.** Damage after the last verification before a stop still costs the identity, like the loss of the disk. A start recreates `label`,
`cluster-map` and `addresses` without losing the identity, so they are not verified.

**Cost.** `fsck` also calls the nodes without the log role, and waits up to 5 s for them. It does not list those that do not answer.
