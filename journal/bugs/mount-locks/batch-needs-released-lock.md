# A batch was discarded because of a lock that was already released

**Found by** an independent test of the mount. It was a regression of 173f8a3, which no release has.

**Symptom.** With `--batch-writes`, a process wrote one file under an exclusive `fcntl` lock on another, and released the lock. When only the log group of the locked file
then lost its majority, `close` failed with `EIO` and the batch was gone.

**Cause.** The commit confirms the leases of the locks under which the batch was written, and an unlock did not remove them.

**Fix.** An unlock, a downgrade or a close of an exclusive lock first commits the batches that were written under it. Only removing the lease from the batch would let it
overwrite the next holder's data. Each descriptor lists the locked files outside its batch's mutex, so an unlock never waits for an unrelated commit.

**Test.** `test_release_of_a_lock_commits_the_batches_that_it_protects`.

**Cost.** Such an unlock waits for those commits, for up to `--timeout` if their log group is unavailable.
