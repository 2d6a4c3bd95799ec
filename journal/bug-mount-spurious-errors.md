# Spurious `EBUSY`, `ESTALE` and `ENOENT`

**Found by** an independent test of the fixes to the mount and the gateway.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `umount` failed in 4 of 10 attempts just after the last close | Since K22's fix, removing a mark used the mount point | The mount uses a detached bind mount of itself, which exists while files are open or have marks | `test_removal_of_a_mark_does_not_make_the_mount_busy` checks the path, because the failure needs a race |
| `O_CREAT` gave `ESTALE` in 10 of 1,600 calls while other users created and removed the name | Since K33's fix, the mount asked for a repeated open, which the kernel grants once | It checks the mode, the caller's groups and `fs.protected_regular` itself. A first fix covered only mode 0666 | `open_that_the_mode_permits_needs_no_repetition` |
| `O_CREAT` gave `ENOENT` in about 1 of 6,000 calls | Unknown. It is older than both | None. It did not repeat in 5,031 calls | None |

**Cost.** After `umount`, the process runs until 1.5 s after the last close, or until it has removed all marks.
