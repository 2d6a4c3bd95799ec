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

**Remains.** A mount that may not trace the process does not wait. Successive calls and mappings still see the pin advance, as the lock intends.

**Tests.** `test_lock_keeps_the_version_that_its_process_has_passed_on` and `test_read_of_another_thread_never_spans_the_versions_of_a_lock`.

## Copies and inherited descriptors

Independent tests of that fix found three more cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 42 of 1,472 `sendfile` calls returned two versions | The lock did not wait for copies, and they send no `getattr` | It waits for them too, and removes the node's ignore mark, so that new ones wait in their fanotify events. A delayed `copy_file_range` is restarted, because it has already used the old size | `test_sendfile_never_spans_the_versions_of_a_lock`, `test_*_that_begins_during_a_lock_returns_one_version` |
| A child that locked an inherited descriptor moved the version that its parent was reading | The locked descriptor was exempt, for workers that read only under locks | That lock fails with `ESTALE` | `test_lock_of_an_inherited_descriptor_keeps_the_version_of_the_parent` |
| A daemon read old bytes under its lock, through a second inherited descriptor | Pins were selected by the process that had opened them | An inherited pin advances if the process has read it, its opener has closed it, or the locked descriptor has the same opener | `test_mount_process_descriptors.py` |

A test of these fixes still mixed the parent's versions if it had once had a lock, or read pages that a child had cached. An unlock now ends the exemption of its
process and invalidates the attributes, and they are not cached while a process locks an inherited descriptor. The test is
`test_lock_keeps_the_version_that_the_parent_reads_after_an_unlock`. A process that uses only cached pages has [its own entry](lock-moves-pin-in-use.md).

That test also reported the wait for a slow `sendfile`, which ends in `ENOLCK`. Skipping that descriptor would give stale reads under the lock, and advancing it in
the background was not tried. `test_blocked_sendfile_does_not_fail_the_lock_of_another_descriptor` is expected to fail.

Advancing every inherited pin was not built: each worker of a pool would move the versions that its parent has yet to read.

**Cost.** A lock waits for a `sendfile` to a slow socket, up to the timeout. Workers whose parent has read a shared descriptor must open the file
themselves. A shared lock lists `/proc/PID/fd` if another process has a pin of the file. None of this was timed.

**Remains.** Without `CAP_SYS_ADMIN`, nothing delays a new copy: see that entry. Only Linux 7.3 was tested, where a `sendfile` has one event.
