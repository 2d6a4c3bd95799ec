# `node recover` deleted log groups that had lost no member

**Found by** an independent test of the operator's tools.

**Symptom.** Groups that had moved while the survivor was down ended without data.

**Cause.** That of [K66](recovery-deletes-moved-data.md), for the hosts of Raft groups.

**Fix.** That of K66. The finder's script passes with it.

**Tests.** `a_recovery_keeps_the_moves_and_revocations_that_the_survivor_missed` covers the adoption of the map.

**Cost.** None beyond K66's.
