# A batch committed after the lock on another file had expired

**Found by** an independent test of the mount, and while checking the lead that an expiry drops a batch silently. That did not reproduce: in twelve combinations of size and
call, either the data was stored or `fsync` and `close` failed. But two batches were stored although their lock had passed on.

**Symptom.** `fsync` succeeded, and the old bytes replaced those of the next holder.

**Cause.** The lock was confirmed only at the write. The batch was bound to a lease in its own log group, which can outlive that of the lock, or to none if it had begun before the lock.

**Fix.** A batch confirms the locks of its writes before it commits. A write that is bound to another lease begins a new batch.

**Test.** `test_batch_of_another_file_fails_after_the_expiry_of_its_lock`.

**Cost.** One more round trip for such a batch, which fails if the log group of the locked file is unavailable, even after the unlock.

## Writes without a batch

An independent test overwrote the next holder's data with a large write that was in progress during the pause, while a failover extended the lease of its own log group.
Every write, copy and truncation of another file now sends its commit only within one lease timeout of a confirmation, as a rename does. That replaces the confirmation
at the start of the call, so it adds no round trip, but a large write is refused only after its upload. The test is
`test_write_in_progress_does_not_commit_after_the_expiry_of_its_lock`.

The leader of the written file does not check the lock. A commit that has left the mount and takes a whole lease timeout to arrive is stopped only by the end of its own lease.
No run has shown one that passes.
