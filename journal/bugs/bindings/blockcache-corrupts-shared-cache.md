# `blockcache::` corrupted the files of `simplecache::` and `filecache::`

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** With one `cache_storage`, these two returned a digest before the content.

**Cause.** All three use the same file name, and the block cache stored each digest in front of its block.

**Fix.** Blocks are at their own offsets, as fsspec stores them, and digests are in a second file.

**Cost.** A second descriptor per reader. `pop_from_cache` leaves the digests, 32 bytes per block.

**Test.** `test_blockcache_stores_only_file_content_in_a_shared_cache_file`.
