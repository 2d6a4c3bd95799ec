# K100: `fsck` saw no wrongly released chunk

**Found by** an independent test of the operator's tools.

**Symptom.** After `node recover`, `fsck` was clean while a file was unreadable.

**Cause.** Nodes did not report released chunks, and the log did not list live ones.

**Fix.** `VerifyParts` and `ListLiveChunks` do. Death is permanent, so a chunk that is live after it was seen released is damage.

**Tests.** `fsck_names_a_file_whose_live_chunks_are_released`. The property tests of the history require that the listing has
every fetched chunk and no released one.

**Repair.** At first nothing repaired an incomplete part. `fsck` now sends `RestoreChunks` to its node, which fills the released
chunks from an intact copy or from four shards, and keeps all of its own. The tests are `released_live_chunks_are_restored_from_*`.

**Cost.** It needs format version 3 and a run of `fsck`. A source must have all live chunks of the piece.
