# A removal dropped nodes whose absent disks held the only copies

**Found by** the review of `removal-ignores-handover.md`, which left it open.

**Symptom.** Three storage nodes run with an empty mount point in place of their second disks, and are drained and removed. All commands succeeded,
and 3 of 16 files stayed unreadable after the disks had returned, because a removed node does not start. The same holds for nodes that are down.

**Cause.** The root leader asked only the removed node for its piece count, and a node does not know what an absent disk holds.

**Fix.** Before it drops a storage node that is not lost, the root leader lists the live pieces of every log group, and probes their holders with fetches of zero bytes.
It repeats that every second for the pieces without a copy or enough shards, until they are readable or dead. Nodes that leave their groups during a check share the next one.
Both requests exist in the earlier releases, and no state or format changes. `node remove --lost` checks nothing, and a log group whose voters are all lost is skipped.
The waiting command names the cause and the ways out, and the root leader logs a piece every 30 s.

This also covers a node that dies while it is still in some groups, and thus never shows a piece count.

**Rejected designs.** Waiting for every node that is down or has a failed disk would block the ordinary replacement of such a node. Checking the pieces
only for those nodes would miss an empty mount point, which counts as no failed disk.

**Tests.** `a_removal_waits_for_absent_disks_with_the_only_copies` was expected to fail, and passes. New are `a_removal_waits_for_unmounted_disks_with_needed_shards`,
`a_removal_waits_for_down_nodes_with_the_only_copies_unless_they_are_lost`, `a_removal_ends_once_the_file_with_unreadable_pieces_is_removed`,
`a_removal_waits_for_a_log_group_until_all_of_its_voters_are_lost` and, for ordinary removals, `a_removal_waits_for_no_dead_disk_or_down_node_while_all_pieces_are_readable`.

**Cost.** Each removal takes one listing of all live pieces, and at least one probe for each copied piece and four for each coded one; not timed on a large cluster. It also takes one more
round of the root leader's loop, which is 100 ms, or 3 s if the node is silent. The leader cannot tell whose disk has an unreadable piece, so any such piece, and any log
group without a majority, delays the drop of every removed storage node, although not its drain. If the root leader changes during the check of a node that is down, the removal needs `node remove --lost`.
The check misses undetected corruption (`removal-counts-corrupt-parts.md`), and `node drain` still succeeds without an absent disk, so run `fsck` before you erase a disk of a node that is only drained.
