# The only node of a failure domain is not replaced (open)

**Found by** a review of the [fix for stalled disks](disk-stall-drains-for-good.md).

**Symptom.** Five nodes had three domains. After the disk of the third domain's only node had hung for six replacement timeouts, it
was still a member of all ten storage groups, which thus kept two copies. It was reported for a log node, but the Raft placement only prefers
separate domains, and does replace such a voter.

**Cause.** A group may have two members in one domain only if fewer than three domains have an active node. A hung node used to drain
itself, which lowered that count. It now stays active, like a dead node, for which the groups had always waited.

**Failed attempt (111f8fb, undone).** If no node was eligible, a replicated group took a substitute in another member's domain, up to a
utilization of 80%. The existing rule for shared domains was to move the copies back. An independent test of the fix showed that it does so only
if the returning node has space for a whole group. Otherwise the group stayed in too few domains, the node deleted its copies, and neither `status`
nor `fsck` said so. With two domains, the loss of one then made 4 to 6 of 60 older files unreadable. Waiting is better: `status` reports it, and the
absent node keeps its copies.

Limiting the attempt to three domains would still leave groups in two of them unreported. A complete fix must also return parts of groups, and
report those that cannot return. Omitting every expired domain from the count has the same fault, and copies a third of all data twice in each outage of a rack.

**Tests.** `the_only_node_of_a_failure_domain_is_replaced_in_its_storage_groups` is expected to fail.
`the_only_node_of_a_failure_domain_leaves_its_raft_groups_and_can_be_drained` covers the Raft groups and the operator's remedy.

**Cost.** None, because the change was undone.
