# `fsck` reported intact files as unreadable during a rolling restart

**Found by** an independent test of the operator's tools.

**Cause.** It never asked a node again after one failure.

**Fix.** It asks again while the map shows the node as up, after a timeout only 30 s later. A batch with several silent holders
gets a second attempt.

**Test.** `fsck_finds_no_damage_during_a_rolling_restart`.

**Cost.** `fsck` takes longer while a node does not answer, because it repeats those calls. Not timed.
