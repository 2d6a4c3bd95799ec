# A lack of threads failed log writes, or aborted the node

**Found by** an independent test of the fixes for hung disks, as a lead. The search for the same mistake found causes 2 and 3.

**Symptom.** Three nodes with 64 runtime threads ran as an ordinary user, and their `RLIMIT_NPROC` was lowered to 1. In 30 s, their logs
and watermarks failed 162 times with `ECANCELED`, and one leader changed. The previous release had no error. With 2 runtime threads there
was none either, because each already had its kernel thread. In another run, 2 of 6 nodes aborted within five pauses of 12 s.

| | Cause | Fix |
|---|---|---|
| 1 | A regression of `IOSQE_ASYNC`: each submitting thread needs a kernel thread, and io_uring cancels the write if it cannot start one. A log fails after 20 errors in a row | The write is repeated through the page cache, with `fdatasync`. That runs on the blocking pool, so a hung disk still blocks no runtime thread |
| 2 | Tokio's blocking threads exit after 10 idle seconds, which include a pause. Tokio panics if it then has none and cannot start one | A node keeps its blocking threads |
| 3 | The validation of a snapshot with over 4,096 blocks panicked if it could not start a thread | The caller validates those blocks |

**Tests.** `direct_writes_succeed_at_the_thread_limit` failed with `ECANCELED`, and with only the first fix it failed with Tokio's panic.
`a_large_snapshot_is_validated_without_new_threads` shows cause 3, which was not run on real nodes.

**Cost.** At the limit, each write first waits until the kernel gives up. An idle node keeps the blocking threads of its largest
burst, as a busy one always did: up to 56 for each disk, at about 1 MB each.

**Not changed.** At the limit, the pool cannot grow, so a disk that hangs can take the threads of the node's other disks. That was not run.
