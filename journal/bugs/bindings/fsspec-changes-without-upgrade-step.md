# Two changes of fsspec had no upgrade step

**Found by** an independent test of programs that follow the manual of b3dce38.

**Symptom.** `sys.exit(0)` inside `with fsspec.open(...)`, or closing a generator that holds the block, discards the file, which b3dce38
committed. A `copy` inside `fs.transaction` is not readable before the transaction ends.

**Cause.** Both are fixes: the release published unfinished files and partial transactions. The changelog named neither.

**Fix.** The changelog has both steps. Committing on `SystemExit(0)` was rejected, because a handler of SIGTERM commonly
raises it in the middle of a write, which would publish a torn file.

**Test.** `test_exit_discards_the_file_of_fsspec_open` checks the documented behavior. No code changed, so it never failed.

**Cost.** None beyond those steps.
