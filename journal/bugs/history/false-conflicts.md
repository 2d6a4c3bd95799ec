# Diffs and conditional writes reported bytes that nothing had written

**Found by** a review of the manual, which listed the cases as limits.

| Case | Cause | Fix, from feature level 3 |
|---|---|---|
| A restore | Its zeros and copies counted as writes of the whole block | They have ranks that do not count as writes, like an image. Entries of zeros beneath them repeat the rows written since the source |
| A truncation | Its zeros extended to the end of the block, beyond the previous size | The same, in the block that contains the previous size |
| Two held versions of a compacted block | A pruned byte kept only the hold before its *last* write | One set of ranges for each hold |

Copying only the reverted ranges was rejected, because it splits strided entries and changes the reference counts of pieces.
A clone has only the empty version before it. A replacement still writes every block that had data, to its end.

**Tests.** The tests of the three cases in `changed_bytes.rs` fail without the fix. The first version also recorded writes for blocks
that were reverted entirely, which took `repeated_restores_stay_within_the_limit` beyond its limit.

**Cost.** A restore adds one index entry for each distinct write that it reverts, until that is pruned. A block that is written between
many tags keeps at least one range for each. Neither was measured.

## Regressions of the fix

An independent test of the fix found the first and third, and predicted the second. Each has a test in `changed_bytes.rs` that failed before.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore of a strided write, every write of the log group gave `NoSpaceError`. Ten restores took one block from 500 bytes to 6.5 MB | Pruning stored a range for each reverted row, which no reservation covered | A restore that reverts more than 32 rows of a block writes the whole block, as it did before |
| A compacted block of 8,192 rows grew by 655 kB for each tag | The limit of 16,384 ranges applied to each hold | Beyond 256 ranges in a block, a byte keeps only its highest hold, as it did before. Conditions stay exact |
| A pending truncation conflicted with blocks beyond the previous size | A restore of a smaller version left `data_end` high | A truncation ends at the previous size. Lowering `data_end` itself left a block unreclaimed in the property test of malformed commands |

## Strided writes as records

The first two undid the fix for any strided write of many rows. From level 3, pruning therefore keeps a strided write as one record, and a
restore repeats up to 32 writes, whatever their rows. Writes whose rows join still merge into ranges. Beyond 256 records, equal writes share
one, and the others become a range for each row only if that fits in the index limit, which pruning had ignored. The three tests that were
expected to fail pass, as does `pruning_stays_within_the_index_limit`. Its cost, a merge of a hold's rows at each pruning, was not measured.

**Open.** The same limits now count separate writes. Without them, memory would follow the number of all writes since a tag. These are expected to fail:

| Trigger, in one block | Test |
|---|---|
| More than 16,384 separate pruned ranges | `many_compacted_writes_do_not_conflict_with_their_gaps` |
| A restore of more than 32 writes | `restore_of_many_writes_does_not_conflict_with_their_gaps` |
| More than 256 pruned writes, and a compacted change between the two versions | `diff_of_compacted_held_versions_omits_many_later_writes` |

**Why they stay open.** Any set of a block's bytes can be written between two holds, so exact diffs need one bit per byte and hold: 128 KiB
for each tag of each block, however few bytes compaction has left. No bound per block can serve them. Conditions need only the highest hold of
each byte, which is bounded, but still at least 128 KiB. A bitmap would thus fix the first case for a single hold, with a new encoding; it was not built.
Pruning and a restore's background copy cannot be refused, so their memory must fit what was reserved before the writes were counted.

An error instead of the wider answer was rejected. Both answers err on the safe side, and callers complete their work with them: they read again
and retry after `ConflictError`, or copy some unchanged bytes. Another error would stop those programs, and needs a mark on each merged range.

The model of an independent test once saw diffs that were wider than documented below these limits. All three profiles pass on the 6,000 new seeds from 100,000.
They check exactness only for intervals of writes and appends. A temporary check of the documented bounds for truncations and restores of at most ten
runs, at level 3, found no wider diff in about 17,000 such intervals. Replacements and clones remain unchecked.

## The property test had been relaxed

Below level 3, the first fix made a diff include every record of a later hold, because that may have replaced an earlier record. Seed 632 then
reported a block that only a later version had written, and `is_change_set_exact` was relaxed. That is undone. A diff now includes such
records only where an earlier one can be missing: beneath a restating entry, or in a block without older entries that is listed for a hold
between the versions. All three profiles pass on 3,000 seeds.

Below level 3, a released hold does not pass that listing on, and a replay must not differ. A diff can then omit bytes that were written, and
are holes in both versions, as b3dce38 did. `diff_has_a_reverted_write_after_a_hold_is_released_at_level_2` is expected to fail.
