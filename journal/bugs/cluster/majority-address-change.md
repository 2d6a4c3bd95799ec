# K19: a cluster never recovered after a majority changed its addresses

**Found by** a review of the operator's procedures.

**Symptom.** No group elected a leader, although all disks were intact.

**Cause.** A new address needed a commit of the root group, whose members used the old ones.

**Fix.** While the root has no leader, its hosts exchange addresses through the seeds and each other (`address_exchange.rs`, from be582b6). An address replaces only one that the sender's directory has had, so that a node and its copy cannot alternate (K65).

**Tests.** `crates/server/tests/cluster/moved_nodes.rs`.

**Cost.** One more read lock per lookup of an endpoint, which was not measured by itself.
