# Blocks with lost pieces prevented the compaction of others

**Found by** an independent test, as a lead. With the real scheduler and one simulated worker whose tasks fail after 10 s, two such blocks took all 20 turns.

**Cause.** A failed block stays due, and returns at its old rank 15 s after its assignment. Once the workers need longer than that for all such blocks, no lower one gets a turn.

**Fix.** Each consecutive failure after the first divides a block's score by 4, for its rank only. A success or an hour without a failure resets that.

An independent test showed a regression: after a storage outage of 90 s, the most fragmented block waited behind the whole backlog, for 60 s instead of 1 s.
A block that failed only while no task succeeded therefore gets one attempt at its full rank after the next success.

**Rejected design.** A growing delay would also postpone intact blocks after an outage of storage nodes, while workers are idle and the index may be full.

**Tests.** `blocks_whose_tasks_always_fail_starve_no_other` and `a_block_that_failed_only_during_an_outage_regains_its_rank`. Each failed without its fix.

**Cost.** The leader keeps a counter for each failed block. Such blocks still occupy idle workers, so another task can wait for the timeout of one.
