# A closed client kept its connections

**Found by** an independent test of the operator's procedures.

**Symptom.** Closed Python clients that were still referenced used up a node's connections.

**Cause.** `close` ended only the leases.

**Fix.** It also closes the idle connections, unless unpickled clients share them. At first, a connection stayed open for good if it was
not idle at that moment, as when the third copy of a write waits for a handshake. An audit of the tests found that. The pool now
closes such a connection at the first of its checks, 15 s apart, that finds it idle, so the copy is still sent.

**Test.** `test_close_ends_the_connections` and `a_connection_with_a_queued_frame_is_closed_once_it_is_idle`.

**Cost.** A read through a closed client connects again.
