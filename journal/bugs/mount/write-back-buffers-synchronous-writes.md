# `--write-back` buffered synchronous writes

**Found by.** An independent test of the mount and the namespace.

**Symptom.** 50 writes with `O_SYNC`, `O_DSYNC`, `RWF_SYNC` or `RWF_DSYNC` became 2 versions, so a crash of the mount could lose writes that had to be durable.

**Cause.** The kernel sends no `fsync` after a direct write. It only sets `O_DSYNC` in the request, which the mount ignored.

**Fix.** Such a write ends the delegation and is committed directly.

**Test.** `test_synchronous_writes_are_not_buffered`.

**Cost.** One commit for each such write, as without the option.
