# Calls in exit handlers aborted or failed

**Found by.** An independent test of the bindings.

**Symptom.** A C call in an `atexit` handler aborted, and fsspec listings there raised `RuntimeError`.

**Cause.** glibc destroys thread-local data, which Tokio and the error message need, before it runs exit handlers. Python disables
thread pools before it runs its own.

**Fix.** Such a call runs on a temporary thread, and its error message is never freed. Listings fetch their statuses concurrently
in the native module.

**Test.** `test_library_does_not_crash_its_host_program[EXIT_HANDLER]`. `test_listing_works_in_an_exit_handler`.

**Cost.** A call in an exit handler starts a thread, and leaks its error message. Not timed.
