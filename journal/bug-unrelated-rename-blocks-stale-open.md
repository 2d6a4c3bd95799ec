# The rename of an unrelated directory blocks a stale open (open)

**Found by** an independent test of client histories.

**Symptom.** The last running node had the latest version of a file below a renamed directory, but `read --allow-stale` timed out. b3dce38 answers.

**Cause.** A regression of the rename barriers. `BarrierIndexes` keeps only the newest index of each log group, so every directory rename
raises the index that all earlier barriers require.

**Fix.** Not tried. Each barrier could keep the first index that covered it.

**Tests.** None yet.

**Cost.** None.
