# Repeated restores grew the index exponentially

**Found by** an independent test of the log. After 60 restores of a file with 50,000 blocks, a 1-byte write exhausted the memory of
every replica, again after each restart. Rollbacks of a strided 1 MiB file reached a 64 MiB index limit in 16 rounds.

**Cause.** A restore covers a block with zeros, and appends copies of the entries that *may* be visible at its source. Until overlap
analysis has run, those include everything beneath the zeros of earlier restores. A write or an image applies all pending restores to
its block at once, mostly after its budget for analysis is exhausted, so the count followed the Fibonacci sequence.

**Fix.** From feature level 3, a copy starts at the last entry that fills the block.

Doing that at every level was rejected. The size of the index decides `NoSpace`, so a replay could accept a write that had been refused,
and whose pieces are reclaimed. Below level 3:

- The leader delays a restore while its source includes a pending restore or entries that are due for analysis, and answers `Overloaded`
  after 5 s. At first it proposed the restore then, so a slow group could still build the chain.
- It gives the same answer to writes and images of a file with a chain that an earlier leader accepted, until maintenance has applied it.
- A command predicts what the pending restores would add to a block. It omits the hidden entries only if that is at least 2^31
  entries (charged as 160 GiB). A smaller command is replayed unchanged, so a cluster that it has stopped needs that memory to start
  (`write_after_a_short_chain_of_restores_adds_few_entries_at_level_2` is expected to fail).

**Failed attempt.** The first threshold was the index limit, or at least 1 GiB. An independent test showed that the previous release
survives such a command. After an upgrade, the smaller index accepted a refused append in the replay, which changed an acknowledged
version. The same remains possible if a replica has survived 2^31 entries in one block.

**Tests.** `restore_chains.rs` triggers the chain with a write and with an image, and repeats the strided rollback, at levels 2 and 3.
The first version of the test had 35 restores and passed without the fix: the budget of a commit covers the analysis of the first ones.
With 80 restores, the image variant fails at level 2 (595 MB charged), presumably because a block stays below the threshold.

`server/tests/cluster/restore_chains.rs` covers the leader's checks on a log service at level 2: the delay, its timeout, and the refusal
of writes and images. Each test fails without its check.

On real processes limited to 3 GiB, b3dce38 accepted 58 restores, all nodes changed to the new binary, and a client wrote one byte. Without the
leader's check, all three nodes aborted. With it, the write took 85 s in a test build, and they stayed below 560 MB (one run each).

**Cost.** Before `piecelog upgrade`, a restore of a restore waits for that copy, and writes wait for a chain. Otherwise one more pass over the copied entries; not measured.
