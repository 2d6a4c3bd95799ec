# A former member deleted the only copies, which were on a disk that had returned

**Found by** the simulator, during the study of `bug-hung-disk-blocks-start.md`.

**Symptom.** All storage nodes start without their second disks, which return I/O errors. Others join, the first ones are
drained, and they restart with intact disks. Pieces are then missing on every member: 16 of 32 with six nodes.

**Cause.** A node without a disk lists none of its pieces, so the change completes without them. A former member took a
complete change as proof that the members have everything, and dropped the group.

One absent disk does not suffice, even for a piece with two copies: its node has restarted, so the change needs the listings of
all members (`a_drain_without_one_disk_loses_no_piece_that_has_two_copies`). The loss is thus outside the fault model.
Moves of the balancer complete by the same rule, but one attempt with 12 added nodes and no drain lost nothing.

**Tests.** `disks_that_return_after_a_drain_lose_no_copy`, `disks_that_return_after_a_drain_lose_no_shard` and
`disks_that_return_after_a_conversion_lose_no_shard`.
