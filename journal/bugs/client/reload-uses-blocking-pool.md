# The configuration reload panicked at the thread limit, and could block `close`

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** A connected program that could create no further thread panicked within 5 s. A program whose configuration was on an
unresponsive file system did not exit.

**Cause.** The reload ran in Tokio's blocking pool, which panics without a thread, and whose shutdown waits for its jobs.

**Fix.** Each reload runs in a detached thread. If none can be started, the client keeps its configuration and tries again after 5
s. The first call of a forked child still reads the file itself, so it waits for that file system.

**Test.** `test_reload_at_the_thread_limit_does_not_panic`. The unresponsive file system has no test in the project.

**Cost.** Each reload starts a thread. Not timed.
