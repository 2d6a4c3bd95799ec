# A failed read of a pinned version returned a short count

**Found by** an independent test of the connectors: in an outage, a `pread` of 16 MiB returned 16,384 bytes and no error.

**Cause.** Linux returns the cached pages before the first that fails.

**Fix.** Before such an error response, the mount attaches to the caller. If the result is short, it restores the position and substitutes the error. Successful reads cost nothing more.

The first fix covered only `read` and `pread`. The vectored calls now take the same path.

**Remains.** Asynchronous reads, callers that cannot be traced, and architectures other than x86-64 still get the short count, which POSIX allows. Their next read fails.
Only the kernel computes that count, and the request does not tell whether bytes precede it, so the alternative is to block for the whole outage.

**Test.** `test_mount_failed_reads.py`.
