# Write-back loses buffers that it promises to keep, and hides losses

**Found by** an independent test of the mount's caches.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| SIGTERM during an outage dropped the last lines of a job that had exited, and the mount exited with 0 | The `flush` of an exiting process stops waiting after 5 s, and `Client::close` waited 1 s | `RELEASE` waits for the buffer, so the file counts as open. The mount then waits for all buffers, and fails if one is lost meanwhile | `test_stop_waits_for_the_buffer_of_an_exited_job` |
| `job > out; sync out` succeeded after a loss | Only open descriptors learned of it | As on Linux, a loss that no `fsync` has reported fails the next `fsync` of the file | `test_next_fsync_reports_the_lost_buffer_of_an_exited_job` |
| It still succeeded if the job then ran `true > /dev/null` | The first fix counted a `close` as a report, but `dup2` discards its error | Only `fsync` counts | `test_redirection_in_a_child_does_not_consume_the_report_of_a_loss` |
| A write under a revoked lock succeeded, and its commit destroyed another user's writes | The buffer checked no lock, and a failed batch discards the next | A write whose locks are revoked or have an overdue lease ends the delegation, and is committed directly. No write is buffered behind a running batch that requires other locks | `a_write_under_a_revoked_lock_fails_and_spares_the_buffer`, `a_lock_that_is_revoked_during_a_commit_loses_no_write_without_it` |
| After a loss, `fstat`, `lseek`, copies, locks and changes of attributes succeeded, with the short file | Only `Writer` knew of it | Each commits the buffer and checks the result. A lock checks only for a known loss, and a downgrade still works | `test_each_call_of_a_descriptor_fails_after_its_buffer_is_lost` |
| A pause of 3.75 s lost buffers, although 4 s are promised | The timeout began with the arrival of a renewal, which the leader holds for 0.5 s | It restarts with the response, and includes 0.5 s for the next request | `a_pause_of_under_four_seconds_loses_no_buffer` |

Confirming the locks before the first buffered write was rejected. It costs a round trip for each transaction of SQLite, and misses a revocation that follows it.

Copies and page faults of a read-write descriptor now also confirm the locks that were taken through it, as `read` does.

**Cost.** Another client waits for up to 4.5 s for a silent mount. A stop waits for the end of an outage. Writers of one file with different locks wait for each other's commits.

## The checker of promises did not know the report by a later `fsync`

Since only an `fsync` consumes the report of a loss, a program that has seen it in `write` or `close` gets it once more from the next `fsync` of that file. The checker called four such errors
unexplained. It now accepts exactly the first `fsync` of a mount and file after an explained loss of another descriptor with the same error, unless an `fsync` of that descriptor has reported it, and a planted error checks a later one.
