# The drain of a leader whose disk stays full does not end

**Found by** an independent test of the deletion of replicas. b3dce38 has it too.

**Symptom.** Another program keeps filling a log node's disk. Its drain moves the groups that others lead, and the rest keep four members for at least 100 s.
Writes continue. A restart of the node completes the drain.

**Cause.** The leader needs a new snapshot for the new member, and the other program takes the reserve as soon as it is released.

**Fix.** None was tried. A draining leader could pass its leadership on before the change of voters.

**Test.** `a_leader_whose_disk_stays_full_is_replaced` is expected to fail, and passes if the disk has space.

**Cost.** None.

**Later.** Format 4 [fixes what was open](../../decisions/snapshot-space.md).
