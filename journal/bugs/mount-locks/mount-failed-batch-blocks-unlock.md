# A descriptor whose batch had failed could not unlock

**Found by** an independent test of the mount, with `--batch-writes` and a pause beyond the lease timeout.

**Symptom.** Every unlock gave `EIO`, and the expired lock failed the mount's other descriptors until the close. After a fence, a valid lock stayed held, and blocked other machines.

**Cause.** Each lock call first committed the batch and returned its failure, which is permanent.

**Fix.** An unlock releases its range first, whatever the cause of the failure. It then returns the failure, unless an `fsync` or another unlock has done so, because a program may
rely on the unlock to commit. A `close` does not count as a report, since a child process closes its copy and ignores the result. Writes, `fsync`, new locks and `close` keep failing.

**Cost.** None.

**Test.** `test_unlock_takes_effect_after_a_failed_batch`, after an expiry and after a fence. A full disk takes the same path, and has no test of its own.
