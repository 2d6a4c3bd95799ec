# The first commits of a new leader had a time from before the outage

**Found by** an independent test of the protocol. After an outage of 5 s, up to 18 of 64 writes had a commit time before their call began.

**Cause.** A replica accepts proposals from its election, but the log service started its term only after the term's first commit. Until
then `refresh_clock` did nothing, and commits took the wall time of the previous leader's last `AdvanceClock`.

**Fix.** Without a started term, `refresh_clock` proposes an `AdvanceClock` with only the wall time. If that is refused, so is the request,
which could otherwise follow an election between both proposals. This replaces a special case in the creation of files.

**Test.** `first_commits_of_a_leader_have_its_wall_time`. With power cuts instead of kills it passed without the fix.

**Cost.** One more small command for each request in that interval.
