# Thread-local data overflowed the stacks of the client's threads

**Found by.** An independent test of the bindings.

**Symptom.** A program with a `threadprivate` array of 2 MiB or more died of SIGSEGV.

**Cause.** glibc allocates static thread-local data from each thread's stack, which had 2 MiB.

**Fix.** The client's threads get 2 MiB beyond the `PT_TLS` segments of all loaded objects.

**Test.** `test_library_does_not_crash_its_host_program[THREAD_LOCAL_DATA]`.

**Cost.** Each client thread reserves address space for the program's thread-local data, in addition to 2 MiB.
