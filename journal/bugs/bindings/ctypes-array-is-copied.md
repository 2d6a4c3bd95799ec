# Every write copied a ctypes array

**Found by.** An independent test of the bindings.

**Symptom.** Writing 200 MiB took 218 MiB more memory, and some object arrays were stored as addresses.

**Cause.** PyO3 refuses a buffer without strides or shape, and the fallback copied it without checking its format.

**Fix.** Buffers go through a `memoryview`, and both paths check the format.

**Test.** `test_ctypes_array_is_not_copied` and `test_object_references_are_refused`.

**Cost.** Writes of arrays of object references are refused.
