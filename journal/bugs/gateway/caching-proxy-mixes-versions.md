# A caching proxy mixed versions

**Found by** an independent test of the gateway. Behind nginx with `proxy_cache` and `proxy_force_ranges`, one fsspec handle on a mutable URL read two versions.

**Cause.** `ngx_http_proxy_cache_headers` in nginx's proxy module sets `Range`, `If-Range` and `If-Match` to the empty string, and adds no header in their place. The gateway saw a download, and redirected it to the current version.

**Fix.** fsspec's ranges carry `Accept-Encoding: identity`, and its downloads do not. A request with that header and aiohttp's `User-Agent` now counts as a range. The manual tells operators to leave the cache off.

**Test.** `test_fsspec_mixes_no_versions_behind_a_caching_proxy`, with a mock proxy, fails without the fix. The original script passes with nginx. Only fsspec 2027.1 was run.

**Cost.** Such a proxy also turns `HEAD` into `GET`, so `fs.info` of a changed mutable URL gets 409 there. Signed URLs work.

**Still open.** The range of another client, such as `requests`, arrives with the same bytes as its download, which must get the current version. No gateway can answer the two differently. `test_other_client_mixes_no_versions_behind_a_caching_proxy` is marked as expected to fail.
