# The only node of a failure domain was never replaced

**Found by** a review of the [fix for stalled disks](bug-disk-stall-drains-for-good.md).

**Symptom.** Five nodes had three domains. After the disk of the third domain's only node had hung for six replacement timeouts, it
was still a member of all ten storage groups, which thus kept two copies. It was reported for a log node, but the Raft placement only prefers
separate domains, and does replace such a voter.

**Cause.** A group may have two members in one domain only if fewer than three domains have an active node. A hung node used to drain
itself, which lowered that count. It now stays active, like a dead node, for which the groups had always waited.

**Fix.** If no node is eligible, a replicated group takes a substitute as if the domain of such an expired node were absent, whether
it is down or hangs. The existing rule for shared domains moves the copies back.

Omitting every expired domain from the count was rejected. The outage of one of three racks would then copy a third of all data twice, and
could fill the other two. For the same reason a substitute is filled only to 80%.

**Tests.** `the_only_node_of_a_failure_domain_is_replaced_while_it_is_down_or_its_disk_hangs` fails without the fix. Two tests in
`placement/tests.rs` cover the limits.

**Cost.** Such a node's data moves twice if it is absent for longer than the replacement timeout. Coded groups still wait.
