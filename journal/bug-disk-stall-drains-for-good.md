# A long stall of the disks drained nodes for good

**Found by** an independent test of the fixes to storage.

**Symptom.** After a stall of 150 s, nodes with intact disks stayed drained.

**Cause.** A regression of K73's fix: nothing ended the drain.

**Fix.** From format version 3, a node cancels its own drain once its probes succeed. An operator's drain stays.

**Tests.** `a_node_is_active_again_when_its_disk_stops_hanging`.

**Cost.** Before `piecelog upgrade`, or if the node restarts meanwhile, it needs `node activate`.
