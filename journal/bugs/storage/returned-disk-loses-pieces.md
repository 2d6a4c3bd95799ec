# A former member deleted the only copies, which were on a disk that had returned

**Found by** the simulator, during the study of `hung-disk-blocks-start.md`.

**Symptom.** All storage nodes start without their second disks, which return I/O errors. Others join, the first ones are
drained, and they restart with intact disks. Pieces are then missing on every member: 16 of 32 with six nodes.

**Cause.** A node without a disk lists none of its pieces, so the change completes without them. A former member took a
complete change as proof that the members have everything, and dropped the group.

One absent disk does not suffice, even for a piece with two copies: its node has restarted, so the change needs the listings of
all members (`a_drain_without_one_disk_loses_no_piece_that_has_two_copies`). The loss is thus outside the fault model.
Moves of the balancer complete by the same rule, but one attempt with 12 added nodes and no drain lost nothing.

**Fix.** A former member sends the IDs of its pieces to the members (`OfferPieces`), and deletes those that all but one have. A member
repairs the live pieces that it lacks, with the offering nodes as further holders. Other pieces stay until they are dead. The node deletes
a subset of what it deleted before, and no change waits longer.

The rejected design blocks a change while two members lack a disk. It misses a disk that is merely unmounted, and one that held the
node's identity, and two dead disks would stop a drain.

The pieces are unreadable until their disks return, and the end of a drain does not show that: run `fsck` before you erase a failed disk.

**Cost.** One request to each member for each page of dropped pieces. While two members of a group are unreachable, a former member
keeps its pieces, and each member that does not answer delays its usage report by 3 s. It offers an unrecoverable piece every second.

**Tests.** `disks_that_return_after_a_drain_lose_no_copy`, `disks_that_return_after_a_drain_lose_no_shard` and
`disks_that_return_after_a_conversion_lose_no_shard` fail without the fix.

The fix masked the planted bug `storage-change-completes-without-copying`, which then showed only as failed reads. An independent review
rated that symptom as weaker. The planted bug now also disables the filter in `offer_pieces`, and seed 8 again violates P1.

## Remainders

An independent test of the fix found three more losses on real processes:
`old-member-confirms-offers.md`, `slot-change-overwrites-shard.md` and `removal-ignores-handover.md`.
