# K120: nodes added during a rotation of the CA were cut off

**Found by** an independent test of the operator's tools.

**Symptom.** After `rotate-ca finish`, nobody trusted a node that `init --add` had generated after `issue`.

**Cause.** `init --add` always signed with the old CA.

**Fix.** It signs with the next CA once `issue` has run.

**Tests.** `a_rotation_of_the_ca_covers_added_nodes_and_keeps_limits`.

**Cost.** None.
