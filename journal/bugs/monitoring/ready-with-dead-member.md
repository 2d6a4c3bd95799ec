# `/health/ready` answered 200 while a member was dead

**Found by** an independent test of the rolling restart: with one log node dead, a second one restarted and was ready, and stopping the
third one removed the majority.

**Cause.** Readiness examined only the node's own replicas.

**Fix.** It also fails while any current member of any group is down or lost. The node's own groups would not suffice, because the next
node to be stopped may share none with it. The metric `ready` still describes only the node, so that one dead node does not raise
`NodeNotReady` for all others.

**Test.** `no_node_is_ready_until_a_dead_member_is_replaced` in crates/server/tests/cluster/status.rs.

**Cost.** A rolling restart waits until a dead node has returned or been replaced. A death counts only once the root leader has noticed it.
