# fsspec reported `PATH@1` as absent during a replacement

**Found by.** An independent test of the bindings.

**Symptom.** `exists` returned false, and `info` of an open file failed.

**Cause.** The commit time comes from `list_versions`, which fails for a removed file even while it is pinned.

**Fix.** `fs.info` pins the path again. An open file reports `mtime` as `None`. Two leads nearby were confirmed and fixed: `info`
refused `NAME@SELECTOR` beyond 255 bytes, and `fs.open(compression="infer")` took the selector for part of the suffix.

**Test.** `bindings/python/tests/test_path_metadata.py`.

**`fsspec.open`** infers the compression from the text before it calls the file system, and returned the stored bytes of `a.gz@1`.
fsspec has no hook there, but it always creates the file system first. The package therefore wraps `OpenFile.__init__`, for reads of
its own paths only. The test is `test_fsspec_open_infers_the_compression_despite_a_selector`. A library that infers the
compression by itself, such as pandas, still sees the selector as part of the suffix.

**Cost.** `fs.info` repeats its pin during a replacement, which was not timed. The package patches one constructor of fsspec.
