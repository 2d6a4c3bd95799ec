# `blockcache::` returned zeros

**Found by.** An independent test of the bindings.

**Symptom.** After a reader of an older, shorter version was closed, the rest of the new version read as zeros.

**Cause.** On close, fsspec compares the path's block count with the size of the closing reader, marks the cache file as complete,
and from then on serves it without asking the store.

**Fix.** The reader ignores fsspec's block list and its `close` hook. It stores each block with a SHA-256 digest of the cluster,
file, version, index and data. This replaces the label file of [the earlier design](../../decisions/fsspec-paths-and-writers.md).

**Cost.** One digest per block read, not timed. A completely cached file needs the cluster to open. Old cache directories should
be cleared, because fsspec still serves their complete files.

**Test.** `test_blockcache_survives_the_late_close_of_an_old_reader`.
