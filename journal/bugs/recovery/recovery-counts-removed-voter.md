# `node recover` counted on a voter that had been removed

**Found by** an independent test of the fixes to membership.

**Symptom.** The command never succeeded, and the removed node could not be named as lost.

**Cause.** The survivor's outdated replicas still listed that voter, so they seemed to have a quorum.

**Fix.** A voter that the newest map lacks counts as lost.

**Tests.** `a_recovery_does_not_count_on_a_voter_that_was_removed`.

**Cost.** None.
