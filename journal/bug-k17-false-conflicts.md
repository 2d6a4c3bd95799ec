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

## Regressions of the fix

An independent test of the fix found the first and third, and predicted the second. Each has a test in `changed_bytes.rs` that failed before.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore of a strided write, every write of the log group gave `NoSpaceError`. Ten restores took one block from 500 bytes to 6.5 MB | Pruning stored a range for each reverted row, which no reservation covered | A restore that reverts more than 32 rows of a block writes the whole block, as it did before |
| A compacted block of 8,192 rows grew by 655 kB for each tag | The limit of 16,384 ranges applied to each hold | Beyond 256 ranges in a block, a byte keeps only its highest hold, as it did before. Conditions stay exact |
| A pending truncation conflicted with blocks beyond the previous size | A restore of a smaller version left `data_end` high | A truncation ends at the previous size. Lowering `data_end` itself left a block unreclaimed in the property test of malformed commands |

**Open again.** The first two undo a part of the fix. `restore_of_many_rows_does_not_conflict_with_their_gaps` and
`diff_of_held_versions_with_many_rows_omits_later_writes` are expected to fail. Storing pruned writes as strided ranges was not tried.
Pruning still checks no index limit, and can add up to 16,640 ranges to a block.
