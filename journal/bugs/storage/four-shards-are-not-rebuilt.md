# K54, K55: repair skipped pieces with four shards, and the simulator was relaxed

**Found by** the `incomplete-pieces` episode, and a review of the two commits that then relaxed it.

**Symptom.** With the original requirement, that every piece with four shards is rebuilt, 6 of the seeds 0 to 599 of that episode failed.

**Cause.** When one holder did not answer, the other five showed three shards. That proves that the piece was not acknowledged,
so repair skipped it. Nothing listed it again for an hour, and a former member dropped the fourth shard. No acknowledged data was at risk.

**Fix.** Repair retries such a piece until it is rebuilt or dead, or every holder has answered. It delays a change for at most 60 s
from the start of the epoch. Without that limit, orphans could keep a group from ever completing the replacement of a dead member.

**Tests.** The episode again requires the rebuild from four shards, and keeps the later check of the stored shards of the other pieces.
`three_shards_may_be_recoverable_until_every_holder_has_answered` covers the rule. The seeds 0 to 599 now pass.

**The retry of `StaleMap`.** The original episode was wrong to fail on it: rebalancing may seal an epoch at any time, I8 then requires
the refusal, and every client retries. A retry uploads a whole new set of pieces, so the workload and the check stay the same. The
unlimited retry could have hidden nodes that refuse for ever, so there are now at most three attempts.

**Cost.** A change with a silent member can complete up to 60 s later, until its orphans with three shards are reclaimed.
