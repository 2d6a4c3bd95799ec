# A copy of an unknown caller ended before appended data

**Symptom.** With `--allow-split-calls`, `copy_file_range` returned 0 at the old end if another thread raised the kernel's size during the call.

**Cause.** Linux clamps the length before the permission event. The mount refused an unknown call only if it raised the size itself, or its watch had done so within 1 s.

**Fix.** The rule for known copies now covers unknown calls: the file must be no larger than the least size that the kernel has had since the thread's previous
read, write, `fstat` or lock, or else since the open. The timer is gone.

| Rejected | Reason |
|---|---|
| Exempt the growth from writes through the same descriptor | Such a write also hides an earlier append of another machine |
| `FAN_PRE_ACCESS`, which reports the clamped length | Linux does not offer it on FUSE |
| Require `--allow-cached-size` for every unknown read | It would turn exact reads and copies into inexact ones |

**Cost.** Each thread's first read after another one has extended the file fails once. Threads outside the PID namespace cannot be told apart, so their reads keep failing.

**Test.** `test_copy_of_an_unknown_caller_does_not_end_at_a_size_that_another_thread_raises` holds the call between the clamp and the event, with a fanotify group of a higher class. All 8 cases failed before.

**Follow-up.** An independent test found that a thread's own `fallocate` and `copy_file_range` did not raise its bound, so its next read failed. They now do, like a write.
`cat`, `dd`, `tail`, `cp` and Python all fail on a `NAME@` that grows every 5 ms, and all work with `--allow-cached-size`.
