# A pickle attached to a file of another cluster

**Found by.** An independent test of the bindings.

**Symptom.** Where the configuration path named another cluster, an unpickled file read and overwrote an unrelated file.

**Cause.** Every cluster assigns the same file IDs, and pickles, dask tokens, `ukey` and cache labels omitted the cluster's ID.

**Fix.** All of them include it, and unpickling refuses another cluster.

**Cost.** Pickles of the previous release do not load.

**Test.** `test_pickle_is_refused_by_another_cluster` and `test_equal_file_ids_of_two_clusters_have_different_keys`.
