# Any new node at a moved node's address counted as its successor

**Found by** a review of the restart rules.

**Symptom.** A node moved with its disk, and an unrelated new node took its address. Restarted replicas that waited for
the moved node declared it lost, and resumed without the writes that only it had.

**Cause.** `find_successor` compared names only if the responder was already in the map, and a new node is not.

**Fix.** The responder returns its name with its ID, and both the address and the name must match. A message from the
supposedly wiped node withdraws the conclusion. A replica with signs of data loss ignores successors altogether
(../raft/former-member-revives-group.md).

**Test.** `only_a_successor_with_its_name_answers_for_a_wiped_node`.

**Cost.** The request has a new number. During a rolling upgrade, nodes of different releases do not recognize each other
as successors, so such a wait ends only when the root group or an operator declares the loss.
