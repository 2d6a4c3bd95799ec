# `node recover` reused version numbers

**Found by** a review of the manual, which stated it as a limit. The surviving replica of a log group may lack acknowledged commits.
Its next commit then took the number of a lost version, so caches and immutable URLs could hold other bytes under the same number.

**Cause.** `RecoverFromMinority` skipped lease IDs, packs, deaths and fence counts, but versions were indexes into a dense queue.

**Fix.** From feature level 3, the command skips 2^32 numbers of every file. `Numbering` maps versions to the indexes of the queue.
The latest version keeps its number until the next commit, every retained version stays retained, and a skipped number gives
`VersionExpired`. Raising the floor above the gap would have needed no mapping, but would have discarded the history at the moment at
which an operator needs it most.

**Test.** `recovery_skips_the_lost_versions_and_retains_the_others`, which also restores a snapshot after each recovery.

**Cost.** Version numbers exceed 32 bits after a recovery. A replica below level 3 still reuses them, because the previous release
must be able to replay its log. A second recovery from a replica that never applied the first one reuses numbers too.
