# K108: one failed disk filled a coded cluster

**Found by** an independent test of the storage nodes.

**Symptom.** Six nodes at 60% refused writes after one had drained itself, also after its replacement.

**Cause.** Five active nodes started a conversion to copies that did not fit.

**Fix.** The conversion begins only if every target has the space. With that alone, none of 2,372 writes failed, but the cluster
did not heal: since K99, the new identity inherited the drain. A node now drains itself with `DrainFailedDisks`, which is not
inherited.

**Tests.** `coded_groups_wait_for_a_sixth_node_if_their_copies_would_not_fit` and
`a_node_whose_disk_hangs_is_reported_and_replaced`.

**Cost.** By arithmetic, draining one of six equal nodes above about 30% waits for another node.
