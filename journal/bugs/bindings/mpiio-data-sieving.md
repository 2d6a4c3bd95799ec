# Data sieving undid the layer's writes

**Found by** an independent test of the connectors.

**Symptom.** Two handles wrote interleaved elements, one through the shared file pointer. About 15% of the values of the other were lost.

**Cause.** The library reads the whole extent and writes it back under a lock, which the layer does not take.

**Fix.** Every writable handle on a mount gets `romio_ds_write=disable`, also against later hints. Open MPI 4.1 sieves in collective calls, and has only a variable for the process, which the layer sets. A shared lock around each strided write would also protect against jobs without the layer, but triples the log entries of the main workload. **Such a job can still undo concurrent writes of the layer.**

**Cost.** A strided write that the library does is one commit per row. Open MPI does not sieve writes to other file systems either.

**Tests.** `test_library_rewrites_no_byte_between_its_elements`. `test_sieving_job_without_the_layer_excludes_its_writes` is expected to fail.
