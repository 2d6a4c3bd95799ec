# Repeated strided writes made a block unreadable

**Found by** an independent test of the limits: after 2,000 writes of one field of 8-byte records, a read of that MiB timed out, and so did every compaction of it.

**Cause.** The log group skips the overlap analysis above 65,536 rows, so the hidden writes stay in the plan. The client's sweep advanced each of them at every gap: 2,000 times 131,072 heap operations.

**Fix.** Before the sweep, each run loses the spans in which a later run has the same stride, phase and row length. Each such row is then visited once, also when the writes cover shifted ranges.
Compaction uses the same code, so it succeeds and removes the hidden writes. A change in the log group's analysis would have needed a feature level, and would not have helped existing blocks.

**Cost.** One map lookup for each run of at least 16 rows. Hidden runs whose row patterns all differ still cost a heap operation per row.

**Tests.** `rows_that_later_runs_repeat_are_visited_once`, and `extents_match_a_replay_of_the_runs`, which now generates such runs.
