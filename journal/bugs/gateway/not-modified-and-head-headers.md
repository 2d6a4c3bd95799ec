# A 304 had other cache headers, and `HEAD` honoured `Range`

**Found by** an earlier review. A revalidation replaced `immutable` with `no-store`.

**Cause.** Only a 2xx got the header, and the range was parsed for any method.

**Fix.** A 304 gets the header too, and only `GET` has ranges.

**Tests.** `test_not_modified_has_the_cache_headers_of_the_content` and `test_head_ignores_range`, which fail without the fix.

**Cost.** None in speed, availability or formats.
