# `/health/ready` ignores a member without a working disk (open)

**Found by** an independent test of the fixes to storage.

**Symptom.** With one of three storage nodes' only disk hung, the others are ready, and restarting one stops all uploads.

**Cause.** Readiness uses the map's liveness, and such a node still sends heartbeats.

**Fix.** Not tried.

**Tests.** `no_node_is_ready_while_the_only_disk_of_a_member_hangs` is expected to fail.

**Cost.** None.
