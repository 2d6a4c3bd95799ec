# Repeated failovers kept the lease of a dead client

**Found by** an independent test of faults that operators report. With one node restarting every 20 s and a lease timeout of 20 s, the lock
of a killed mount was still held after 100 s.

**Cause.** Renewals were not logged, so every new leader gave every lease the age 0.

**Fix.** From feature level 3, the state records the clock at the last logged request of each lease, and the leader logs a renewal that
comes 30 s or more after it. A new leader can therefore assume that the last acknowledged renewal was at most 30 s after the recorded time.
The clock now advances while any lease is active, and in a young term after a quarter of the term's age, so that short terms count too.

Logging the ages of idle leases was considered. It needs a threshold above the renewal interval, which terms of a few seconds never reach.

**Test.** `repeated_failovers_end_only_the_lease_of_a_dead_client` fails without the fix.

**Cost.** An idle client logs one command per log group in at least 30 s, and a group with an active lease one every 10 s.
Before `piecelog upgrade`, each leader still restarts the timeout.
