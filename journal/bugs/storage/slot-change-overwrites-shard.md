# Repair overwrote the only instance of a shard

**Found by** an independent test of `returned-disk-loses-pieces.md`.

**Symptom.** Eight storage nodes start without their second disks, four rounds drain and activate two nodes each, and the disks return.
`fsck` showed repeated shards, and 5, 2 and 2 of 24 files were lost.

**Cause.** A store has one shard of a piece. A change completes without a piece that has under four visible shards, so a node can take
another slot while it holds the only instance of its old one. It lost that in two ways: repair copied the new slot's shard over it, or the old shard
was on the absent disk, and the start after its return kept only one of the two. The report named only the first.

**Fix.** Before it stores a copied shard, or replaces one, a node asks the holders for their slots (storage/shard_replacement.rs).

- It stores nothing if the piece has under four distinct shards. They stay where they are until the disks return.
- It replaces a shard only if another holder keeps that one, or four distinct ones remain. Checking that alone is unsafe, because
  three members with each other's shards could all rely on one another. A member therefore counts the misplaced shards only of members with higher slots.

While the holders that answer have under four distinct shards, the node waits for the others. At first, a node with neither a shard nor a failed disk
copied in that case, which lost 10 of 64 pieces on disks that were merely unmounted.

An independent test of that wait found a regression: with one holder down, a crashed writer's orphan kept a change open for a lease timeout, and a second
failure meanwhile stopped the drain. A piece is therefore skipped if the silent holders could not make it decodable
(`a_silent_holder_defers_only_a_piece_that_it_could_make_decodable`). An orphan with three shards still causes that wait (`an_unsettled_piece_does_not_delay_a_drain` has the wait without an absent holder).

**Tests.** `disks_that_return_after_changes_of_slots_lose_no_shard` loses 12 of 64 pieces without the fix, and 9 with only the check of replacements.
It passes with only the check of copies, so the rule for replacements relies on `concurrent_puts_make_progress_and_keep_a_piece_decodable`,
which covers every state of a 3+2 group. The original script lost 0 of 24 files in one run.

`unmounted_disks_lose_no_shard_while_a_holder_is_down` shows that loss: eight nodes omit their second disks, and after the changes each is down
in turn while the others restart. It was reproduced only in a simulated cluster.

**Cost.** One request without data to each holder for each round of copied shards, which ends at the fourth distinct shard.
While a piece is unreadable because of an outage, its remaining shards are not moved, so a drain waits for the outage to end.
Rebuilding a missing shard needs no request. A former member of b3dce38 deletes its shard of an undecodable piece, which its successor no longer copies.
