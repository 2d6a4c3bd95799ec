# K65: one identity ran on two machines

**Found by** an independent test of the operator's tools.

**Symptom.** A node moved with a copy of its data directory, and the old machine booted. The address in the map alternated, both processes acknowledged entries as one voter, and writes were lost.

**Cause.** The root accepted any new address for a known ID.

**Fix.** A data directory records the addresses at which it has run since the root last confirmed one (`address_history.rs`). The copy knows the original's address, but not the reverse, so an unknown address in a newer map proves that a copy has taken over. The node then exits for good. Before the root registers a node, it makes the node fetch its map and apply that rule, so a paused original cannot register again.

**Tests.** `a_replaced_or_copied_machine_that_boots_again_stops` and `a_paused_original_does_not_take_its_identity_back_from_a_copy`.

**Cost.** Up to two more round trips per registration. To return to the original after its copy has registered, an operator must delete `addresses`.

**Rejected.** A new identity for every copied directory would discard all Raft logs when a majority moves. Refusing a move while the old address answers fails if both addresses reach one process.

**Not covered.** Two machines with the same `address`, such as a host name that was pointed at the new one, look alike. The old one receives no new connections, and so no Raft messages. That was reasoned, not run.
