# A lock on the written file hid the other locks of its process

**Found by** an independent test of the mount. With `--batch-writes` it was a regression of e3e1b1e, which no release has.

**Symptom.** A process held exclusive `fcntl` locks on a lock file and on one byte of a data file. After the first had expired, its write still overwrote the next holder's data.
With `--batch-writes`, the release of the first lock did not commit that write, or an append, so the next holder missed it.

**Cause.** `bind_to_process_locks` returned no locks as soon as one of them was on the written file. An append recorded none, because it needs no lease.

**Fix.** Only the locks on the written file are omitted, since the commit checks those. A batched append records the locked files without their leases, so a process can
still log that it has lost a lock.

**Test.** `test_valid_lock_on_the_written_file_hides_no_expired_lock`, `test_unlock_commits_an_append_and_a_write_under_a_second_lock`.

**Cost.** A process with exclusive locks on several files, such as SQLite in a transaction on attached databases, pays one more round trip for each write to them, and needs
all of their log groups. An unlock waits for the commit of the appends that were batched under the lock.
