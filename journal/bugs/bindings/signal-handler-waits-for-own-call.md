# A call from a signal handler waited for the call that it had interrupted

**Found by.** An independent test of the bindings.

**Symptom.** `transaction.abort()` deadlocked, and a write waited for its whole timeout.

**Cause.** The interrupted call held the transaction's mutex, or the right to open the lease, and nothing polled it.

**Fix.** A handler's call also polls the thread's interrupted calls of the same client, which covers any resource that they hold.
`abort` marks the transaction, and the interrupted write drops it. Other calls on that transaction get an error.

**Test.** `test_signal_handler_uses_what_it_interrupted`.

**Cost.** A handler cannot use the interrupted transaction, except to abort it. The polling was not timed.
