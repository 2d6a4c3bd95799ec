# Token checks queued in an outage

**Found by** an independent test of the gateway. A request with the gateway's own token once waited 39 s. With 80 other requests, some took over 60 s.

**Cause.** Eight checks run at a time, each for up to 10 s, and the wait for a turn had no timeout.

**Fix.** The 10 s include the wait, and the gateway's own token has its own queue.

**Test.** `test_token_checks_do_not_queue_in_an_outage`, which fails without the fix.

**Cost.** In an overload, a check that gets no turn within 10 s fails, where it used to wait.
