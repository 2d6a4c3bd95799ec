# A shared lock moved a pin that was in use

**Found by** independent tests of the fixes to the mount. [K89](lock-mixes-versions.md) has the earlier cases.

## A process that has read only cached pages

**Symptom.** A parent read a descriptor whose pages a child had cached. Another child's lock then moved the version, and the parent read parts of two.

**Cause.** The mount learned of readers only from requests. A copy of cached pages sends none, and neither does a read within 250 ms after another.

| Option | Result |
|---|---|
| Refuse the lock if any other process has the descriptor | Not built. It fails SQLite in a program with idle forked workers, and workers that read only under locks |
| A permission event or a `getattr` for every read | Not built. Each cached read would cost a round trip to the mount |
| **fanotify's `FAN_ACCESS` notifications, which the kernel merges until a lock, unlock or close receives them** | Chosen. They name the process, and cause no false refusal |

A mapping causes no notification. Before the lock of an inherited descriptor advances it, the mount therefore looks for resident pages in the `smaps` of the opener and its
descendants. It skips those that have had a lock, because workers read their mappings under one.

**Tests.** `test_lock_keeps_the_version_whose_cached_pages_the_parent_has_read` and `test_lock_keeps_the_version_of_a_mapping_once_the_parent_has_read_it`.

**Cost.** A cached `pread` of 100 bytes from Python took 1.9-2.6 µs of CPU time instead of 0.9-1.5 µs (three alternating runs on a loaded machine).
The permission events have three groups instead of four, so that a machine still has 32 mounts. The effect on many concurrent reads of the latest version was not timed.
The lock of an inherited descriptor makes one more round trip, and scans those processes if its version is superseded.

**Remains.** The notifications need `CAP_SYS_ADMIN` and Linux 6.8, and follow the end of a call. A mapping is missed once it is removed, if its process has had a lock,
or if the opener takes the lock.
`test_lock_keeps_the_version_of_a_reader_without_events` is expected to fail.

## A copy on a mount without fanotify

**Symptom.** A `sendfile` that began a few milliseconds after the lock call returned pages of two versions.

**Cause.** Nothing delayed a copy between the last check of the threads and the advance.

**Fix.** The mount pins the new version first. It replaces the old one only if no page has been requested since it emptied the cache, and no thread was in a copy after that.

**Test.** `test_sendfile_at_any_time_of_a_lock_returns_one_version_without_fanotify`.

**Cost.** Without fanotify, a thread that continually reads a mapping delays the lock as a copy does.

**Remains.** Overlapping copies end the lock with `ENOLCK`, and `test_overlapping_copies_do_not_fail_a_lock_without_fanotify` is expected to fail. A delayed page request keeps its
page locked, which stops the earlier copy and the invalidation. Stopping the thread with `ptrace` would shorten its copy. Neither was built.

## A slow `sendfile` (open)

It blocks the lock of another descriptor of its process. No safe fix was found, and none was built:

| Option | Why not |
|---|---|
| Interrupt the call | A program that ignores the short count sends a truncated file, and one that continues sends two versions |
| Grant the lock, and advance that descriptor when the call ends | Its mappings and size are stale under the lock, and its reads wait for the receiver |
