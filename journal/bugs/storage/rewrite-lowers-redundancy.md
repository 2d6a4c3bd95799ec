# Compaction, sealing and packs lowered the redundancy of old data

**Found by** an independent test of recovery (`compaction_lowers_redundancy_of_old_data`, `returning_node_deletes_data_before_repair`, `hall_loss_destroys_old_small_files`).

**Symptom.** Data with three copies, or in both halls, was lost with two nodes or one hall, although nobody had written to it. It had been rewritten while the survivor was down.

**Cause.** An image or a pack was committed at the quorum of a write. Reads then used only the new piece.

**Fix.** A rewrite needs every member of its group that is not lost, and no excluded mirror. Without such a group it fails before it reads its data, and is repeated. A quorum suffices while a member is full
or the index is at 80% of its limit. Of the packs, only the oldest full one waits: the writes in later ones were made during the outage, like any other write at a quorum.

**Options that fail.** Keeping the old pieces does not help, because the index no longer names them. Postponing all packs would decline every inline write during an outage. Three copies in place of
six shards would double the space of sealed data for good.

**Cost.** With three or six storage nodes and one down, or with a hall excluded, nothing is compacted or sealed, so fragmented files read more slowly and the index grows. One pack of 256 KiB per log group stays
in memory. A rewrite waits for its slowest member. A log group declines inline writes after the second failed pack instead of the first.

**Tests.** `crates/server/tests/cluster/rewrites.rs`, and `a_required_member_gets_its_request_and_must_acknowledge_it`.

## The postponement caused two regressions

An independent test of the fix stopped one of three storage nodes.

- After 10,000 writes of mixed strides to one block, its reads timed out, also after the node had returned. Above `max_plan_runs`, a plan halves its window until few runs overlap it, which for strided
  runs is about one stride. A burst of 20,000 such writes does the same without a fault, and did so before the fix. `a_block_with_many_strided_runs_needs_few_plans` is expected to fail.
- Strided overwrites filled disks of 256 MiB, and writes failed for 17 to 35 s. A quorum suffices only at 5% of free space, and uploads stop at 3%.

A quorum now suffices for the image of a block with 2,048 inputs or 32 MiB of overwritten data. The old bytes of such a block lose one copy until the repair, as before the fix.
The test is `a_block_with_thousands_of_writes_is_compacted_during_an_outage`. The burst remains; paging a plan by its runs has not been tried.
