# A node of format 4 joined a cluster of format 5

**Found by** an independent test of the rolling upgrade, in 2 of 6 recoveries with one old and one new replacement. The node never caught up, and the groups that had chosen it waited for it.

**Cause.** Only the handshake checked the format, and the node had connected before the level rose.

**Fix.** The root leader also checks the heartbeat of an unknown node. **Cost:** none.

**Remains.** The level can still rise between that check and the entry that registers the node.

**Test.** `a_connected_node_of_an_earlier_version_cannot_join`.
