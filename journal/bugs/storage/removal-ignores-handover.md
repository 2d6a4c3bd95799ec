# A removal did not wait for the handover of pieces

**Found by** an independent test of `returned-disk-loses-pieces.md`.

**Symptom.** Three nodes are drained without their second disks, restart with them, and are removed. `status` was healthy, both commands
returned at once, and 10, 20 and 17 of 24 files became unreadable, because a removed node does not start.

**Cause.** The root leader and `node drain` counted only groups, and the backlog omitted offered pieces.

**Fix.** Both ask a node without groups for its piece count, and wait until it is 0. The usage reports would not do, because one from before the
restart shows no pieces. A node that is down is dropped as before, unless it has shown pieces during this removal (see also `../raft/new-leader-drops-handover.md`).
`DropNodes` names the nodes, and needs feature level 3. `status` reports the pieces of a drained node, and the backlog includes offers.

A member also slept 10 ms for each offered piece that it could not repair, so 100,000 of them delayed all other offers by 17 minutes. The limit is now 5 s.

**Tests.** `a_removal_waits_for_the_handover_unless_the_node_is_lost`, `a_drain_returns_only_when_the_node_has_no_piece`,
`the_backlog_includes_offered_pieces` and `many_unrecoverable_pieces_delay_the_next_offer_only_briefly` fail without the fixes.

**Cost.** A drain also awaits the node's next round of deletions, which runs every second. It waits for each piece on the node that has too few shards, until its file is removed,
and while two members of a former group are down. Below feature level 3, a lost node leaves the map only after all pending handovers,
although its groups replace it at once.

## Remainder

Nodes that were removed while they were down or still lacked the disk showed no pieces: `removal-drops-absent-disks.md`.
