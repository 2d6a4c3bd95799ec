# A change after its unlock, and an open under a revoked lock

Directed tests on real processes found both. Random kills, pauses and cutoffs of SQLite (4 runs) and of locked counters (4 runs) found neither.

## The change of a killed holder

The link of a mount dropped packets for 2.5 s, and 12 holders of a `flock` were killed inside `ftruncate`. The mount dropped their requests and
released their locks. TCP delivered the unlocks before the commits, which were on connections to other nodes, and the commits then emptied what the
next holders had written: 2 to 7 files in each of 7 runs. The leases were valid, so nothing fenced them. An uploaded write escaped in
that scenario only because its commit had not been sent.

| Option | Result |
|---|---|
| End the lease of the lock | Revokes every other lock of that lease for which someone waits, and ends its pins |
| Let every request of a killed caller finish | It would be repeated under a new lease after any outage, over the data of a restarted job |
| Delay the release until the change is decided, and send a change of the namespace again | 0 files in 5 runs, but it applies the change of a killed caller |
| Delay the release until the change is answered or cancelled (chosen) | A commit is settled. A change of the namespace is replaced by one with the same ID that always fails |

## A second SQLite connection

SQLite takes one lock for each process and `st_ino`. A read-only connection that was opened while the shared lock of another connection was revoked
sent no lock request, and pinned half of another machine's transaction. Reads of the latest version confirmed the locks of their owner, but a new pin did
not. The open now confirms the `fcntl` locks of its process after it has pinned its version.
