# A download outlived its token

**Found by** an independent test of the gateway. A client received 255 MiB after new requests already got 401.

**Cause.** The credentials were checked only before the response began.

**Fix.** Each chunk is checked against the gateway's map and the token's expiry. That needs no call, so an outage of the root group ends no download. A signed URL's own expiry does not end one either: the dashboard's downloads have a `ttl` of one minute.

**Test.** `test_revocation_ends_signed_urls_and_downloads`. The old code fails at its earlier check of the signed URL. The original script now receives 8 MiB, which buffers held.

**Cost.** One local check for each chunk, which was not timed. A download ends when its token expires.
