# A node that had moved with a full disk exited at its next move

**Found by** an independent test of the fixes to membership.

**Symptom.** It took its own former address for that of a copy.

**Cause.** A regression of K65's fix: the record of addresses could not be replaced.

**Fix.** It is then overwritten in place, which needs no new block.

**Tests.** `a_node_moves_again_after_a_move_with_a_full_disk`.

**Cost.** None.
