# A mount that was stopped just after a failed `close` exited with an error

**Found by** an audit of the tests: the teardown of `test_failed_batch_affects_only_its_descriptor` failed in 1 of 3 runs on two cores.

**Symptom.** With `--batch-writes`, a `close` returned the failure of its batch. A SIGTERM directly afterwards sometimes made the mount exit with status 1 and the same error.

**Cause.** The kernel releases a file asynchronously, after `close` has returned. Until then, the mount counted its failed batch among those that it commits at its exit.

**Fix.** The exit omits a batch whose failure a `close` has returned. Such a batch accepts no further write, so nothing is left to commit.
Only a `close` by the opener counts. The first fix counted any, and an independent test showed that the implicit `close` of a subprocess
then made the mount exit with 0 after it had lost a batch.

**Cost.** The exit status no longer shows such a failure even if another descriptor of that open remains. The `close` of that descriptor still fails.

**Test.** `test_sigterm_does_not_repeat_the_error_of_a_close` and `test_sigterm_reports_a_lost_batch_that_only_a_child_has_closed`. Each fails without its fix.

**Still open, and not tried.** A further independent test showed that the opener's own exit or `dup2` also closes a descriptor without receiving the error.
The mount then exits with 0, where the previous release gave 1. `test_sigterm_reports_a_lost_batch_that_only_dup2_has_closed` is expected to fail.
The fix stays: the remaining descriptor's `close` still fails, whereas the old bug gave a random exit status in plain use.
