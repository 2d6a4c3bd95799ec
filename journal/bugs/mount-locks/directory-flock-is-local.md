# `flock` on a directory excludes nothing on another machine (open)

**Found by** an independent test of the mount: two mounts lost half of the increments of a counter.

**Cause.** In the source of Linux 6.12, `fuse_dir_operations` (fs/fuse/dir.c) has neither `flock` nor `lock`. The system call (fs/locks.c) then ends in:

```c
if (fd_file(f)->f_op->flock)
    error = fd_file(f)->f_op->flock(...);
else
    error = locks_lock_file_wait(fd_file(f), &fl);
```

No FUSE code runs, so a FUSE server can neither delay nor refuse the call. The test shows the same result on 7.3.

| Option | Why it was not built |
|---|---|
| Refuse or lock at `opendir` | It is the same request as for a listing |
| Find the lock in `/proc/locks`, and take it in the cluster before the next request | `LOCK_NB` has reported success by then, and the protected work need not use the mount |
| A BPF program on the `file_lock` security hook | It could refuse the call, but needs the BPF security module and changes the policy of the whole machine |

Lock a regular file in the directory instead.

**Test.** `test_flock_of_a_directory_excludes_another_mount`, expected to fail.

**Cost.** None, because nothing was changed.
