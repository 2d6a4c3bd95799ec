# A library's wrapper committed an fsspec writer after an exception

**Found by.** An independent test of the connectors.

**Symptom.** An exception in `with fs.open(path, "wb") as file, scipy.io.netcdf_file(file, "w")` published a partial file.

**Cause.** The wrapper's `__exit__` closed the writer before the writer's own `__exit__` saw the exception.

**Fix.** Inside its `with` block, a writer leaves a `close` during an exception to its `__exit__`.

**Test.** `test_wrapper_that_closes_the_writer_after_an_exception_commits_nothing`.
