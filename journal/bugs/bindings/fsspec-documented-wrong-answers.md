# Three documented wrong answers of fsspec

**Found by.** A review of the manual.

**Symptom.** `blockcache::` served outdated files, `with fsspec.open` committed after an exception, and `mv`, `rm` and clones
ignored `fs.transaction`.

**Cause.** fsspec never asks the store about a completely cached file, `OpenFile.__exit__` only calls `close`, and a transaction
knows only writers.

**Fix.** No cache file counts as complete ([K93](blockcache-returns-zeros.md)). During an exception, `close` looks for
`OpenFile.__exit__` on the stack; the exception alone would also discard a file that a handler closes on purpose. In a
transaction, `copy` writes through a writer, and `mv`, `rm` and `rmdir` are refused. Deferring them was rejected: a later writer
of the same path would open the file that is about to be moved.

**Cost.** A copy in a transaction transfers its data, and programs must move and remove outside the transaction.

**Test.** `test_completely_cached_file_is_never_outdated` and `bindings/python/tests/test_unfinished_writes.py`.

**`ValueError` once a file had outgrown its cache file.** `CachingFileSystem._open` maps the old file before the reader learns its
location. Removing that file at every open would race with other threads' opens. The package instead wraps `MMapCache._makefile`, and
extends the file for its own readers. The test is `test_blockcache_reads_a_file_that_has_grown`.

**A writer of `blockcache::` ignored the transaction of its target,** as a later test of the connectors noticed. fsspec considers only the
transaction of the caching file system. The writer now joins the other one by itself. The test is
`test_blockcache_writer_belongs_to_the_transaction_of_its_target`.
