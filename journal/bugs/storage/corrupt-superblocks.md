# K71: corrupt superblocks passed `fsck`, and their volumes were deleted

**Found by** an independent test of the storage nodes.

**Symptom.** After the same corruption on three nodes in turn, each with a clean `fsck`, a restart lost all pieces and deleted
their intact data blocks.

**Cause.** Verification used the index in memory. A complete change counted as proof of recovery, although repair skips what no
member lists.

**Fix.** Each `fsck` and scrub pass reads the directory or footer, and the batch headers, of every file with a piece. The pieces
of a file that fails are stored again. A file that is damaged at a start stays until the node has every live piece of its groups.

**Tests.** `fsck_reports_corrupt_superblocks_until_their_pieces_are_safe` and
`a_volume_without_superblocks_stays_while_it_may_hold_a_live_piece`.

**Cost.** A node with a damaged file lists all live pieces of the cluster once. That was not timed. No tool extracts pieces from a
kept volume. One corrupt superblock of two is not reported, because a restart loses nothing. Before format version 3, `fsck`
accepts a verification of metadata that is 10 s old.
