# A shared `fcntl` lock mixed the versions of other readers

**Found by** an independent test of the mount: a child that had inherited a descriptor read parts of two versions after its parent took a lock.
The manual admitted the same for one `read` of another thread (K11).

**Cause.** The lock advanced every pin that its process had ever opened, at once.

**Fix for processes.** The lock skips a pin that its process no longer has, or that another process has read without a lock and still has.
`name_to_handle_at` on the links in `/proc/PID` gives the node without a request. If both have read a superseded pin, the lock fails with `ESTALE`.

**Fix for threads.** Reads from the page cache send no request, and nothing reports their end.

| Option | Result |
|---|---|
| Advance only the locked descriptor | Not built. SQLite reads through several descriptors under one lock |
| Stop all threads with `ptrace` | Not built. It interrupts their other calls |
| **Delay new reads in their `getattr`, and wait for the others** | Chosen |

A blocked thread shows its call. A running one does not, so the mount drops the pages, and counts it as done once it has used three ticks of CPU time
while no page was requested.

**Cost.** A lock that advances a pin makes one more update of the attributes, and waits about 30 ms if a thread of its process computes. It fails with `ENOLCK` if
the reads outlast the timeout.

**Remains.** A mount that may not trace the process does not wait. Successive calls, `sendfile` and mappings still see the pin advance, as the lock intends.

**Tests.** `test_lock_keeps_the_version_that_its_process_has_passed_on` and `test_read_of_another_thread_never_spans_the_versions_of_a_lock`.
