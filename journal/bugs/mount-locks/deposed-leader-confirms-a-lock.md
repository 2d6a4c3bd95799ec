# A paused leader confirms a revoked lock

**Found by** an independent test that recorded requests under faults. A mount and the leader of its lock's group were paused for longer than the lease timeout. After both resumed, the former holder overwrote
or removed the data of its successor.

**Cause.** A leader answered most renewals from memory, and both the client and other leaders take that answer as proof of a lock. A true leader also gave it while the end of the lease was being logged.

**Fix.** A renewal that is not logged waits for a read barrier, and one of a lease that is ending is refused until the log has decided.

A flag for only the renewals that confirm a lock was rejected. Older clients would not send it, and write-back relies on every renewal.

**Cost.** One round trip to a follower for each such renewal, and so for each read under a lock, and each change under a lock in another group. A leader without a majority answers no renewal.

**Test.** `a_deposed_leader_confirms_no_lock`. The refusal during the end of a lease has no test of its own.
