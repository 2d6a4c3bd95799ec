# Diffs and conditional writes reported bytes that nothing had written

**Found by** a review of the manual, which listed the cases as limits.

| Case | Cause | Fix, from feature level 3 |
|---|---|---|
| A restore | Its zeros and copies counted as writes of the whole block | They have ranks that do not count as writes, like an image. Entries of zeros beneath them repeat the rows written since the source |
| A truncation | Its zeros extended to the end of the block, beyond the previous size | The same, in the block that contains the previous size |
| Two held versions of a compacted block | A pruned byte kept only the hold before its *last* write | One set of ranges for each hold |

Copying only the reverted ranges was rejected, because it splits strided entries and changes the reference counts of pieces.
A clone has only the empty version before it. A replacement still writes every block that had data, to its end.

**Open.** A block beyond 16,384 separate pruned ranges, 131,072 retained writes or 262,144 strided rows still reports the gaps between
them. Those limits bound the memory and the time of one command, and no fix was tried.
`compacted_write_of_many_rows_does_not_conflict_with_its_gaps` is expected to fail.

**Tests.** The tests of the three cases in `changed_bytes.rs` fail without the fix. The first version also recorded writes for blocks
that were reverted entirely, which took `repeated_restores_stay_within_the_limit` beyond its limit.

**Cost.** A restore adds one index entry for each distinct write that it reverts, until that is pruned. A block that is written between
many tags keeps at least one range for each. Neither was measured.
