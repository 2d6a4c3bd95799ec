# A long stall of the disks drained nodes for good

**Found by** an independent test of the fixes to storage.

**Symptom.** After a stall of 150 s, nodes with intact disks stayed drained.

**Cause.** A regression of K73's fix: nothing ended the drain.

**First fix.** From format version 3, a node cancelled its own drain once its probes succeeded. That missed older formats and
restarts, and the drains had meanwhile converted the coded groups, which is never reversed.

**Fix.** A hang causes no drain any more. The root leader replaces the node like one that is down while it
[reports the fault](../monitoring/ready-ignores-failed-disks.md), so there is no state to undo, and nothing is converted. It replaces none while
most storage nodes report one. Failing writes still cause a drain, as in the releases, but no conversion if other nodes share the
failure. A restarted node cancels its own drain after 30 s with a working disk.

**Tests.** `a_node_is_active_again_when_its_disk_stops_hanging`, `a_stall_of_many_disks_drains_no_node_and_converts_no_group` and
`a_restart_with_working_disks_cancels_only_the_own_drain_of_a_node`.

**Cost.** With six storage nodes, coded groups wait with five shards for a hung node, as for one that is down. So do the groups
of the [only node in one of three failure domains](only-node-of-domain-is-not-replaced.md). Before `piecelog upgrade`,
a drain for failing writes needs `node activate`, because the root group cannot tell it from an operator's. That is as in the releases,
and `a_node_cancels_its_own_drain_at_format_version_2` is expected to fail. The same test passes with format version 3. A node could
remember its drain and send a plain activation, but that would also cancel an operator's later drain or removal, so we did not build it.
