# A piece that `node recover` revived kept one copy

**Found by** an independent test of the repair of incomplete copies.

**Symptom.** The recovery lost an overwrite. Two members had deleted the old piece, the third had been down, and `fsck` kept reporting one copy.

**Causes.** The returning member listed the piece while the map still showed it as down, so it was not asked for it, and the
others skipped the piece. Members then follow only recent pieces, so nothing listed it again before the hourly full comparison.

**Fix.** Repair retries a copy that a silent holder may have, [like a shard](four-shards-are-not-rebuilt.md). The first
attempt did not make the script pass, but covers a holder that never restarted: every member lists its peers again when a host of a Raft group is declared lost, as happens in each recovery. Starting
a listing whenever `fsck` misses a piece was rejected, because under load that happens constantly.

**Tests.** `a_piece_that_a_recovery_revives_is_repaired` and `a_piece_is_repaired_once_its_only_holder_is_up_in_the_map`.

**Cost.** The loss of any log disk causes one full comparison. Its load was not measured.
