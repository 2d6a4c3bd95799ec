# Blocks with lost pieces prevented the compaction of others

**Found by** an independent test, as a lead. With the real scheduler and one simulated worker whose tasks fail after 10 s, two such blocks took all 20 turns.

**Cause.** A failed block stays due, and returns at its old rank 15 s after its assignment. Once the workers need longer than that for all such blocks, no lower one gets a turn.

**Fix.** Each consecutive failure after the first divides a block's score by 4, for its rank only. A success or an hour without a failure resets that.

**Rejected design.** A growing delay would also postpone intact blocks after an outage of storage nodes, while workers are idle and the index may be full.

**Test.** `blocks_whose_tasks_always_fail_starve_no_other`.

**Cost.** The leader keeps a counter for each failed block. Such blocks still occupy idle workers, so another task can wait for the timeout of one.
