# The pieces of a hung disk were replaced at 1 MiB/s

**Found by** an independent test of the core.

**Symptom.** A node replaced 10 MiB per 10 s from a disk that hung, whatever `repair_rate` was.

**Cause.** Each round of a repair first read 2 MiB of the node's own parts, and waited 2 s for the timeout. A peer with a hung disk
delayed its readers in the same way.

**Fix.** A postponed holder is asked last. The node postpones itself for a piece on a failed disk, and any holder for the rest of a batch
once it has returned an unreadable part. Another `first_source` would not do, because a coded repair prefers the holder of the same slot.

**Tests.** `the_pieces_of_a_hung_disk_are_replaced_without_a_timeout_each` and
`a_returning_member_does_not_await_a_timeout_of_its_peer_for_each_piece`.

**Cost.** The pieces of a read-only disk now cross the network, four shards for each coded one. A hung peer still costs one timeout for each
batch of up to 256 pieces.
