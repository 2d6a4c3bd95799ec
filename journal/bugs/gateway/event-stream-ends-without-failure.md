# An event stream ended without a `failure` event

**Found by** an independent test of the gateway. After a revocation, or in an outage, the response ended like a complete one.

**Cause.** `take_until` discarded the error of the token check.

**Fix.** That error is the last item of the stream.

**Test.** `test_revocation_ends_an_event_stream_with_a_failure` fails without the fix. The original script passes for both triggers, once it accepts the new form of event IDs.

**Cost.** None in speed, availability or formats.
