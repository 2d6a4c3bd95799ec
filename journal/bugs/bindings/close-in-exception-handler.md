# `close` did not commit an fsspec writer inside an `except` block

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** A checkpoint that an exception handler wrote and closed had no version until its `with` block ended, and `sys.exit`
in that block discarded it.

**Cause.** The writer postponed `close` during any exception, to protect against wrappers that close it while an exception
propagates.

**Fix.** It ignores the exception that was already being handled when its `with` block began. During an exception from the block
itself, `close` is still postponed, because it may come from cleanup code.

**Test.** `test_close_commits_in_a_block_inside_an_exception_handler`.

**Cost.** None in speed, availability or formats.
