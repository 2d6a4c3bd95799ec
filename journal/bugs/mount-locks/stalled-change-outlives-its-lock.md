# A change that stalls in its leader destroys the data of the next lock holder

**Found by** an independent test that recorded requests under faults. The disks of two followers hung for longer than the lease timeout. A holder's `unlink` or `ftruncate` waited in the leader, its machine was
cut off, and another one got the lock. That one wrote and read its data back, and lost it when the disks resumed.

**Cause.** The leader confirmed the lock's lease once. The change could then wait for its admission, where cheap writes overtake it, or in the log, where reads do not see it.

**Fix.** A confirmation has a deadline of half the lease timeout, and nobody else can have the lock before the whole has passed.

- A command is proposed only before that deadline. After a longer admission, and between steps, the leader confirms the leases again. Later changes thus follow it in the log.
- While such a command is overdue, its leader refuses read barriers. Later reads thus follow it too, and the leases of name caches end.

The change still takes effect late, but the next holder cannot tell that from an effect before its lock.

A fence in each group before a lock is granted was rejected. The lock's group does not know durably which groups have confirmed a lease, so each revocation would need all of them.

**Cost.** A group whose log is stuck behind such a change answers no read of the latest state. It relies on the clocks of two leaders, as the confirmation already did, and name caches need a lease timeout of at least 2 s.

## Leases that end early

A second independent test lost the same data after a crash or a stop of the holder's mount. Both ended the lease at once, long before the deadline.

- A holder saves what cancels each of its changes: a request ID, or the lease of a commit. Its successor sends those cancellations before any release. That costs one record in memory for each change of a name, and for each change of the log group.
- `Client::close` waits up to 1 s for the changes under its locks. If one has no answer, it leaves its leases to expire.

Delaying each release after a takeover by the lease timeout was rejected, because it would stall a healthy cluster.

**Open.** A creation that waits for a stalled log group links its name later, without a confirmation. Keeping the deadline until then would let one log group block all reads of the root group.

**Tests.** `stalled_changes.rs`.
