# Spurious `EBUSY`, `ESTALE` and `ENOENT`

**Found by** an independent test of the fixes to the mount and the gateway.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `umount` failed in 4 of 10 attempts just after the last close | Since K22's fix, removing a mark used the mount point | The mount uses a detached bind mount of itself, which exists while files are open or have marks | `test_removal_of_a_mark_does_not_make_the_mount_busy` checks the path, because the failure needs a race |
| `O_CREAT` gave `ESTALE` in 10 of 1,600 calls while other users created and removed the name | Since K33's fix, the mount asked for a repeated open, which the kernel grants once | It checks the mode, the caller's groups and `fs.protected_regular` itself. A first fix covered only mode 0666 | `open_that_the_mode_permits_needs_no_repetition` |
| `O_CREAT` gave `ENOENT` in about 1 of 6,000 calls | An open held its file just after a removal had committed, and still found it before the log group deleted it. Its next request failed | The root group answers such a hold only after the deletion, so the open is repeated | `a_file_that_exists_after_its_hold_survives_a_concurrent_removal` |

The `ENOENT` did not repeat in the 5,031 calls of the original script, but in 9 of 40,866 with 24 processes. A first guess was a failed creation in the root group,
which 26,000 calls of the Python client did not show. `strace` of the mount then showed a `getattr` that failed after a successful `create`.
With the fix, none of 78,097 calls failed. The wait ends after 2 s or a quarter of the lease timeout, so the race remains if the log group is unavailable for longer.

That wait at first covered every file of the holder. An independent test showed that one replaced file in a log group without a majority then delayed all opens of
its mount by 2 s. It now covers only the files that a request adds (`a_new_hold_does_not_wait_for_the_replacement_of_an_earlier_one`).

**Cost.** After `umount`, the process runs until 1.5 s after the last close, or until it has removed all marks.
