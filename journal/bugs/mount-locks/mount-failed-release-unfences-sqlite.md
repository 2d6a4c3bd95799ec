# After a failed unlock or downgrade, SQLite deleted the journal of another machine

**Found by** an independent test of the mount, which began an outage at each lock call of SQLite.

**Symptom.** An outage began at the end of a commit. The next query of that connection deleted the journal of another machine's transaction. When that writer was killed, 98 of 100 rows kept an uncommitted value.

**Cause.** SQLite ignores only the failure of its last unlock. After that of an earlier one, or of its downgrade, it continues as the exclusive holder, and treats any journal as hot.
The mount did not stop it in two cases. The fix in [mount-failed-lock-call-keeps-lock.md](mount-failed-lock-call-keeps-lock.md) removed the range of a failed unlock from the table,
so the expiry of the lease no longer fenced the process, which was a regression. And if the cluster applied the failed requests, the lease stayed valid, as in the release b3dce38.

**Fix.** A holder records the exclusive ranges whose unlock or downgrade has failed. While it has any, and still holds a range, its process gets `ESTALE` for each change but an append.
A successful request for those ranges, or a `close`, ends that. SQLite makes such requests at the end of its next statement.

**Cost.** Until then, the process cannot change unrelated files either, even if the failed request was never applied ([mount-idle-connection-fences-process.md](mount-idle-connection-fences-process.md)). Each change scans the lock table once more.

**Test.** `test_failed_unlock_keeps_the_fence_of_an_expired_exclusive_lock` and `test_failed_sqlite_downgrade_deletes_no_journal_of_another_mount`.
