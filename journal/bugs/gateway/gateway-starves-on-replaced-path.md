# The gateway could not serve a path that is replaced frequently

**Found by** an independent test of the fixes to the clients.

**Symptom.** With a round trip of 40 ms and ten renames over the path per second, each download ended with 503.

**Cause.** The fix for listings of tags made every request look up its path a second time, and both lookups rarely fit between two renames.

**Fix.** A download without a tag skips the second lookup if it has the version that the first one recorded.

**Tests.** `a_download_succeeds_while_its_path_is_replaced_in_every_round_trip`, and for the earlier fix `a_listing_omits_a_tag_that_its_file_got_after_a_replacement`. Both run the gateway's handlers on a simulated cluster.

**Cost.** None.
