# xarray gave all versions at one URL the same dask keys

**Found by.** An independent test of the bindings.

**Symptom.** `concat` of three steps that were opened as `grid.nc@step-*` returned the last step three times.

**Cause.** `_chunk_ds` in xarray 2026.9 (`backends/api.py`) tokenizes the URL, the options and `_get_mtime(url)`, which is `None`
for a remote URL. The open file takes no part. dask returns strings unchanged before it consults its dispatch table
(`_normalize_seq_func`), so no public hook sees the URL.

**Fix.** The manual passes an open file, whose token is the cluster, file and version. For URLs, the package wraps xarray's
`_get_mtime`, and returns a random value for `piecelog://`.

**Cost.** Two opens of one URL share no tasks. The wrapper depends on a private name, and has no effect in a release of xarray
without it.

**Test.** `test_datasets_of_one_url_keep_their_own_versions`.
