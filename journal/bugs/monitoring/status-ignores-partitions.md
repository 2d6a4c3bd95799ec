# `status` was healthy during a partition that spared the operator's machine

**Found by** two independent tests: one cut a storage node off from all other nodes, and the other cut the root leader off from two
members of a log group. In both, `status --check` exited with 0.

**Cause.** A node counted as up if it answered the client. The cluster map's `is_up`, the root leader's view, was ignored.

**Fix.** A node that answers but is down in the map is a problem, which names the node and the root leader. Without a root leader the
map is outdated, so the flag is then ignored.

**Test.** `a_storage_node_that_only_the_client_reaches_is_reported` in crates/server/tests/cluster/status.rs.

**Not covered.** `status` probes no link between two nodes of which neither leads the root group, and does not list waiting intents.

**Cost.** `status --check` also fails until the root leader has heard from a node that has just returned.
