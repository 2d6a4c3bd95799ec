# K62: a conversion freed live chunks

**Found by** an independent test of the storage nodes.

**Symptom.** After a drain below six nodes under overwrites, all three holders lacked parts of the latest version.

**Cause.** The node looked a piece up, translated its dead chunks to stripes, and released those under a second acquisition of the
lock. A copy could replace the shard in between.

**Fix.** The catalog translates under the lock. A reading of the other locks in the store and the service found one more case: a
fetch answered "not found" if the copy replaced the shard just after the read. It now reads again. That case has no test.

**Test.** `a_release_frees_no_live_chunk_of_a_copy_that_replaces_a_shard` uses real threads, and failed in 11 of 11 runs with two
acquisitions.

**Cost.** The translation of chunks to stripes now holds the catalog's lock. Writes show no cost in [the comparison](../../measurements/cost-of-fixes.md), which has no conversion.
