# Parts by piece and slot

**Problem.** The store held one part for each piece ID, so a shard destroyed that of another slot. Five mechanisms kept that safe: put numbers, a gate between
the cleaner and puts, the part of each entered epoch, probes of all holders before a put, and a ban on changing slots during a change. The ban made a group
[wait for a dead member](../bugs/storage/dead-member-blocks-slot-change.md).

| Option | Result |
|---|---|
| A second table for the rare additional shards | Two lookups, and a choice of the primary one at each deletion |
| **The slot is part of the index's partition key** | Chosen. No further memory per piece, no change on disk, and the obsolete shards of a slot can be listed directly |

All five mechanisms are gone. The model now stores a set of parts, and finds a loss if a shard replaces another (`ReplacesShardOfOtherSlot`). A copy still replaces the
shards of its piece, because the conversion of a full cluster needs that space.

**Deleting.** The old rule deleted a part when all members but one had theirs, and the one could be the successor of that very shard. A shard is now deleted when the member of its slot has it, and
a copy when all three members have one. That needs no decodable piece, so the shards of orphans move too, and no longer delay a drain.

**Corrupt parts.** Storing the bad chunks as released would have made the part valid, hidden the damage from the check of a removal, and destroyed the bytes. Completing the change without the
part would have made its intact chunks unreadable. The part is therefore copied without verification, and marked as corrupt. A change still waits if the old disk returns no data.

**Fetches.** A node reads each file of a fetch independently. If some have finished and no further one does for 2 s, it answers the rest with `Delayed`, and the client asks again. The first file has no timeout,
so an overloaded node makes progress with each request. The cost is one more index lookup per fragment, which was not measured.

**Not built: uploads after a restart without the root group** ([restart-without-root-refuses-uploads](../bugs/storage/restart-without-root-refuses-uploads.md)). Durable seals alone do not suffice,
because a rolled-back disk forgets them. A design without a witness: count a listing only if it began after all members but one had sealed durably. A restarted node then accepts an epoch once all
other members confirm that they have not sealed it. It needs seals that can be written to full and failing disks, and a model of its own.
