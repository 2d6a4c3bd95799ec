# Released and renewed pins exhausted the gateway's limits

**Found by** an independent test of the limits.

**Symptom.** A gateway with 65,536 pinned versions kept answering 503 after `pin release`. Signing 200 versions repeatedly with a long `ttl` reached
the 262,144 pins of their file.

**Cause.** The gateway counted its own table, which learns of a release only when that version is requested. And each renewal is another pin, which
it added after a quarter of the pin duration, whatever the `ttl`.

**Fix.** At its limit, the gateway asks the cluster about up to eight random entries, and replaces one that is released. A scan of all entries would
take quadratic time on the log leader. A pin now exceeds its duration by at least 1/64, which bounds the renewals.

**Tests.** `test_released_pins_do_not_count_toward_the_limit` and `test_repeated_signing_with_a_long_ttl_adds_one_pin`.

**Cost and limits.** The pin of a 7-day URL lasts 2.6 hours longer. If a fraction f of a full table is still pinned, a request gets 503 with the probability
f^8. Both fixes need format version 3.
