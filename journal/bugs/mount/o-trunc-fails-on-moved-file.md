# Reopening a moved, empty file with `O_TRUNC` gave `ESTALE`

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** `echo x > /dev/stdout` failed.

**Cause.** A regression: the open sets the time by path.

**Fix.** A reopen skips the time if the path is outdated.

**Tests.** `test_empty_file_reopens_with_o_trunc_after_another_mount_moves_it`.

**Cost.** Such a file keeps its time.
