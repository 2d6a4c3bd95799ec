# A lagging follower confirmed a forked replica

**Found by** removing a sleep of 300 ms from a test. The test then still passed in 20 seeds, so a directed one delayed the leader's messages by 60 ms.

**Symptom.** Two voters had resumed without a commit that only the third still had. The third returned, and counted as confirmed until the leader's first probe.
Meanwhile it answered stale reads, and was permitted to name dead pieces.

**Cause.** A follower learns of a commit only with the next entry or heartbeat. Its history and its digest were still those from before the fork, and with the returning replica it made a quorum.

**Fix.** A restarted replica stays uncompared until each other voter has sent its history or is silent. A digest confirms it only afterwards.

**Test.** `a_lagging_follower_does_not_confirm_a_forked_replica`, which failed before the fix.

**Not changed.** A replica that returns before the first commit of the others sees no fork, because there is none yet.
