# After `pin release`, new URLs had no pin

**Found by** an independent test of the gateway. A URL that was signed after the release got 410 with 3,594 s left.

**Cause.** The gateway trusted its table of pins until the released pin would have ended, for up to 7 days. The manual also said that nothing ends a pin early.

**Fix.** Before it signs or redirects, the gateway asks the log group with `HasTimedPin`. For requests to an immutable URL, it asks once per quarter of the pin duration. A new pin per request would have been simpler, but 700 requests a second would reach a file's limit of pins.

Before format version 3, nodes may not know that call. Each signed URL then gets its own pin, and a redirect trusts the table for at most a quarter of the pin duration.

**Test.** `test_new_url_has_a_pin_after_a_release` fails without the fix. The original script passes, also with nodes of the previous release.

**Cost.** One more quorum check per redirect or signature. A signed URL needs its log group's majority every 75 s by default, where the gateway that signed it needed none.
