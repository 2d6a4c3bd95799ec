# A receiver accepted a body beyond its limit

**Found by** an independent test of the limits.

**Cause.** It checked only the sum of the body and the payload, so either could have 128 MiB instead of 64.

**Fix.** It checks each length, as the sender does.

**Test.** `a_receiver_limits_the_body_and_the_payload_separately`.

**Cost.** None: no sender of a release exceeds either limit.
