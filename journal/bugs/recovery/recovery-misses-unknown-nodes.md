# `node recover` missed the map of nodes that the survivor did not know

**Found by** an independent test of the fixes to membership.

**Symptom.** All storage nodes had been replaced or moved while the survivor was down. New ones dropped their pieces, and moved ones exited as if they had been copied.

**Cause.** K66's fix asked only the addresses in the survivor's map. Before `piecelog upgrade`, it also ignored changed addresses and Raft groups.

**Fix.** Every node that finds no root leader offers its map to the root's hosts. Any difference of nodes or groups requires the newest map.

**Tests.** `a_recovery_keeps_the_moves_and_revocations_that_the_survivor_missed`, in which the former storage nodes are off.

**Cost.** Three small messages per node for each failed heartbeat.
