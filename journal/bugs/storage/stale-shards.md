# K8: a restart could keep the shard of an earlier slot

**Found by** reviews of the volume store. The first two fixes come from be582b6.

**Causes.** The cleaner could give a stale shard a higher put number than its replacement. After slots 1, 2 and 1, recovery did
not compare the numbers of equal slots. A node that started without one disk reused its numbers.

**Fix.** A move counts as a pending put, numbers decide between all shards, and they start from the clock.

**Tests.** `the_last_slot_stays_if_the_cleaner_moves_an_earlier_one_meanwhile`,
`a_slot_that_returns_supersedes_its_own_earlier_shard` and `a_shard_supersedes_that_of_a_disk_that_was_absent_meanwhile`.

**Cost.** A put number takes 8 bytes in each entry.
