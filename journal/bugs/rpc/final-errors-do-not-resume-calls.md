# Calls that ended with an error left the retry gate at one per second

**Found by** a change of timing in a test of quotas, where a write timed out 9 s after the last fault had ended.

**Cause.** Only a successful response resumed the calls at the retry gate. Writers at a full quota all end with `QuotaExceeded`, so each waited for a turn of its own.
The first guess was a backlog of quota rounds on the root leader.

**Fix.** Every final answer resumes two calls. Each call ends once, so this adds at most two attempts per call.

**Test.** `a_backlog_of_failing_calls_ends_as_soon_as_one_of_successful_calls`: 200 calls end within 1.1 s of the outage. Before, they ran until their timeout, 50 s later.
