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

**`contextlib.closing`** still committed a partial file if no block of the writer enclosed it, as an independent test of the connectors noted. So did
`ExitStack.enter_context` with a built-in text wrapper. Their `__exit__` is a Python frame between the block and `close`, so `close` now reads the
exception from that frame. Only the direct caller counts. A rule for every `__exit__` on the stack was rejected, because it would discard the log or
checkpoint that a user's context manager closes on purpose. The tests are `test_exception_discards_a_stream_that_contextlib_closes` and
`test_close_method_commits_its_own_writes_after_an_exception`. The fix has no cost.

An independent test of that fix found `ExitStack.callback(file.close)` and the streams of `codecs`, which now follow the same rule
(`test_exception_discards_a_file_that_a_callback_or_codec_closes`). Any other code that calls `close` asks for a commit, and gets one.
