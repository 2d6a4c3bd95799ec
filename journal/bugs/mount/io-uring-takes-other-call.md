# An io_uring request was taken for its thread's synchronous call

**Found by** a review of the manual. To reproduce it, a thread blocks in a `pwritev2` of the same length to a socket, with `RWF_APPEND`, while its io_uring write runs.

**Cause.** io_uring runs requests at the end of any call, which `/proc/TID/syscall` still shows.

**Fix.** The mount looks for io_uring's functions in `/proc/TID/stack`, and treats such a request as one of unknown length.

**Cost.** One more read in `/proc` for each request, which was not timed. Without `CAP_SYS_ADMIN` or `CONFIG_STACKTRACE`, only the earlier comparison applies.

**Test.** `test_write_does_not_take_the_arguments_of_an_unrelated_call`.
