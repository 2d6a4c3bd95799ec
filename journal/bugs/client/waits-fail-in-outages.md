# Indefinite waits failed after an outage, repeated failovers or a suspension

**Found by** independent tests of the protocol, of reported faults and of the bindings. `piecelog wait`, `watch`, blocked lock calls and
collective tags failed after 75 s with "no leader answered within the timeout", also on a healthy cluster.

**Cause.** Each long poll had the client's timeout plus the poll timeout as its deadline, and its expiry ended the wait. Every new leader
holds a resent poll for a whole poll timeout again, and a suspension of the client consumes the deadline too.

**Fix.** `should_repeat_poll` repeats an unanswered poll until the wait's own timeout, if it has one. A process that was suspended beyond
the deadline polls once more even then. Waits on a path also repeat their lookups.

**Tests.** The three tests in `long_waits.rs` fail without the fix.

**Cost.** A wait without a timeout no longer reports an outage. A lock call or rank whose client is suspended for the whole lease timeout
still fails, because its lease has ended.
