# A compressed fsspec file was discarded although the program closed it

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** `with fsspec.open(url, "wb", compression="gzip").open()`, and a compressed write under `blockcache::`, left the old
content.

**Cause.** Both return a compressor that leaves its file open. The garbage collector used to commit that file, and now discards
it.

**Fix.** The first writer wraps the entries of fsspec's compression registry, so that closing a compressor closes a piecelog
writer under it. Other files pass through unchanged.

**Cost.** The package changes `fsspec.compression.compr`.

**Test.** `test_closed_writers.py`.
