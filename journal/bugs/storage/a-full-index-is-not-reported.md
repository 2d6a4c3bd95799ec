# A node with a full index refuses uploads while it reports free space

**Symptom.** At the piece count that `limits.memory` allows, uploads failed with `NoSpace`, but the node reported the free space of its
disks. `status`, the choice of groups and the balance all follow that figure.

**Fix.** The free share of a node's capacity is at most the free share of its index.

**Test.** `a_full_index_refuses_uploads_before_repair`.
