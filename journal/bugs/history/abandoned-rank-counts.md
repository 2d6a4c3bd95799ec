# An abandoned rank still counted toward its collective tag

**Found by** an independent test of the core. Rank 0 was interrupted, and 0.5 s later rank 1 completed the tag. A new call of rank 0 gave
`Conflict` instead.

**Cause.** Dropping the call only queued its settlement for the next renewal, up to 4 s later.

**Fix.** The drop wakes the renewal task. Later long polls of the lease repeat the last such settlement, so it precedes a new report.

**Test.** `abandoned_rank_counts_toward_no_collective_tag`.

**Cost.** One request for each abandoned or failed call. A rank still counts until that request is committed.
