# A new root leader dropped nodes that had failed during their handover

**Found by** an independent test of `../storage/removal-ignores-handover.md`.

**Symptom.** Three removed nodes hand over the only copies from returned disks. They crash together with the log nodes, which restart
12 s earlier. The nodes were dropped and did not start, so 8 of 24 files stayed unreadable.

**Cause.** Only the leader's memory recorded which nodes had shown pieces. To its successor, they had been down from the start.

**Fix.** A leader assumes that each removed node that has no group at the start of its term has pieces, until it answers or is declared lost.
A replicated record was rejected, because it needs feature level 3.

**Test.** `a_new_root_leader_waits_for_the_handover_of_nodes_that_are_down` fails without the fix.

**Cost.** If the root leader changes between a dead node's departure from its last group and its drop, which takes one query,
the removal waits for `node remove --lost`. The command says so.
