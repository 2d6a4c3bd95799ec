# The retry gate kept long polls from a new leader

**Found by** a review of the [shared attempts](../../decisions/leader-watches.md). Three seconds after a failover, one of 20 long polls of a process had reached the new leader.

**Cause.** A poll that was older than six probes needed the gate's one admission per second. Only a success resumes other calls, and the new leader holds a poll
instead of answering it. Waits for versions, tags and locks therefore missed their events for many seconds.

**Fix.** Long polls bypass the gate. Their number does not grow with a backlog. A wait for a lock now is a long poll too, so it asks the other members after 750 ms instead of 120 ms.

**Test.** `all_long_polls_reach_a_new_leader_although_it_answers_none`.
