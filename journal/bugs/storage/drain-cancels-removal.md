# `node drain` cancelled a running `node remove`

**Found by** an independent test of the operator's tools.

**Symptom.** The removal never returned.

**Cause.** The logged command clears the pending removal.

**Fix.** The leader logs no drain of a node that is draining already.

**Tests.** `a_drain_does_not_cancel_a_removal`.

**Cost.** None. `node activate` cancels a removal, as the manual says.
