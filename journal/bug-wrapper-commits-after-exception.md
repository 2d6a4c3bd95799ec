# A library's wrapper committed an fsspec writer after an exception

**Found by.** An independent test of the connectors.

**Symptom.** An exception in `with fs.open(path, "wb") as file, scipy.io.netcdf_file(file, "w")` published a partial file.

**Cause.** The wrapper's `__exit__` closed the writer before the writer's own `__exit__` saw the exception.

**Fix.** Inside its `with` block, a writer leaves a `close` during an exception to its `__exit__`.

**Test.** `test_wrapper_that_closes_the_writer_after_an_exception_commits_nothing`.

**That fix was incomplete,** as a later test of the connectors found: `with fsspec.open(...)` never calls the writer's `__enter__`, and
a text or compressing stream began a new block in its `close`. A writer now looks for `OpenFile.__enter__` on the stack when it is
created, and those streams follow the same rule. The test is `test_every_block_decides_for_a_wrapper_that_closes_its_file`.

**fsspec's caching file systems** return their own files, which also committed after an exception. The package now wraps `LocalTempFile` for its own
paths. A built-in text wrapper passes no exception on and has no frame, so `close` checks whether its caller is at the opcode `WITH_EXCEPT_START`.
The test is `test_exception_discards_the_writer_of_a_caching_file_system`.
At first, a discarded file stayed in its `simplecache` transaction, which then stopped halfway, as an independent test of the fix found. It now leaves
the transaction (`test_discarded_simplecache_writer_causes_no_partial_transaction`).
