# An fsspec writer that was never closed published its data

**Found by.** An independent test of the bindings.

**Symptom.** After Ctrl-C, the latest version of a checkpoint was its first half.

**Cause.** `__del__` closed the writer, and so did the finalizer of a text wrapper.

**Fix.** `__del__` discards the data, with a `RuntimeWarning`. An `io` wrapper announces its finalization through `_dealloc_warn`,
so the writer ignores the `close` that follows. Discarding only at interpreter shutdown was rejected, because the frames of a
handled exception are collected earlier.

**Cost.** `fs.open(path, "wb").write(data)` no longer commits.

**Test.** `test_unclosed_writer_is_discarded`, also for text and gzip streams in reference cycles.
