# A pause of the nodes expired tags and versions

**Found by** an independent test of the protocol. With a TTL and a retention window of 20 s, a pause of 25 s of a leader and a follower
removed the tag and the superseded versions.

**Cause.** The leader advanced the replicated clock by the monotonic time since the start of its term. Raft counts ticks, so a paused
leader keeps its term, and its next `AdvanceClock` added the whole pause. Timed pins and the timeouts of collective tags use the same clock.

**Fix.** `ServiceClock` is read every 50 ms. A longer interval counts as at most 250 ms, and the clock stops 500 ms after an
`AdvanceClock` that has not been applied. Leases now age by that clock too.

**Test.** `pause_of_all_nodes_expires_no_tag_pin_version_or_collective_tag` fails without the fix, and checks that all expire afterwards.

**Cost.** Expiry is slower than real time while commits take over 500 ms. In the 20 s before a deadline, an idle group logs one command
per second instead of one per 10 s, because only a command detects a stalled log.
