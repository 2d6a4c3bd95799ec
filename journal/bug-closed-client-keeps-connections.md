# A closed client kept its connections

**Found by** an independent test of the operator's procedures.

**Symptom.** Closed Python clients that were still referenced used up a node's connections.

**Cause.** `close` ended only the leases.

**Fix.** It also closes the idle connections, unless unpickled clients share them.

**Test.** `test_close_ends_the_connections`.

**Cost.** A read through a closed client connects again.
