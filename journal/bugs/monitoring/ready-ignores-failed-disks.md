# `/health/ready` ignored a member without a working disk

**Found by** an independent test of the fixes to storage.

**Symptom.** With one of three storage nodes' only disk hung, the others are ready, and restarting one stops all uploads.

**Cause.** Readiness uses the map's liveness, and such a node still sends heartbeats.

**Fix.** Such a node notifies every host of the root group once a second, and `/health/ready` asks those hosts. A flag in the
cluster map would have needed a format version. `status` no longer counts such a member, or a voter whose disk hangs, as available,
and it names a full log disk.

**Tests.** `no_node_is_ready_while_the_only_disk_of_a_member_hangs`.

**Cost.** Each request for `/health/ready` makes three calls, and waits up to 500 ms for a silent host. It takes up to 15 s to notice
a hung disk, and 20 s for a log disk.
