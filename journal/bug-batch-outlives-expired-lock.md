# A batch committed after the lock on another file had expired

**Found by** an independent test of the mount, and while checking the lead that an expiry drops a batch silently. That did not reproduce: in twelve combinations of size and
call, either the data was stored or `fsync` and `close` failed. But two batches were stored although their lock had passed on.

**Symptom.** `fsync` succeeded, and the old bytes replaced those of the next holder.

**Cause.** The lock was confirmed only at the write. The batch was bound to a lease in its own log group, which can outlive that of the lock, or to none if it had begun before the lock.

**Fix.** A batch confirms the locks of its writes before it commits. A write that is bound to another lease begins a new batch.

**Test.** `test_batch_of_another_file_fails_after_the_expiry_of_its_lock`.

**Cost.** One more round trip for such a batch, which fails if the log group of the locked file is unavailable, even after the unlock.
