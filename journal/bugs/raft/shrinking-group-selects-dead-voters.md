# An idle group shrank to voters that had just failed

**Found by** an independent test of the operator's tools. `settings --log-replicas 3` just after two of five log nodes had stopped left a group in joint consensus, without a leader.

**Cause.** A new voter counted as working if it had the last committed entry, which a dead voter of an idle group has.

**Fix.** Before joint consensus, the leader logs an empty entry, which a majority of the new voters and all learners must acknowledge. The time of the last message would not do,
because a voter with a stalled disk answers heartbeats.

**Cost.** One entry and one round trip for each change of voters.

**Test.** `an_idle_group_does_not_shrink_to_voters_that_have_just_failed`.
