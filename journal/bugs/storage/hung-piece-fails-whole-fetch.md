# One piece that hangs fails a node's whole fetch

**Open.** **Found by** an independent test of the fixes for hung disks, as a lead. It was reproduced only in the simulator.

**Symptom.** Each of three holders hangs on one of the two pieces of a read, so both pieces have a readable copy. The read takes 91 s, until
repair has replaced the copies, which exceeds the default timeout of 60 s. No data is lost or wrong. It needs a fault on three members of a group.

**Cause.** A node answers a fetch as a whole, and the client's hedges and retries ask the next holder for the same set of pieces.

**Fixes considered,** none of which was built:

| Fix | Why not |
|---|---|
| A status for a piece that timed out | Released clients cannot decode it. A large fragment also times out twice, so the answer comes after 60 s |
| `NotFound` for such a piece | It comes as late, and with one corrupt copy the read would report corruption during a stall |
| The client asks for each piece separately after a failure | It comes as late |
| The client does so for a request that is slow | It multiplies the requests to all overloaded nodes, which are much more common than this fault |

**Test.** `a_read_succeeds_while_its_holders_hang_on_different_pieces` is expected to fail.

**Cost.** No code changed. Such a read fails at its timeout, or waits for the repair (91 s in the simulator).
