# fsspec's `read()` returned a newer version than its earlier ranges

**Found by** an earlier review. The manual stated it as a limit.

**Cause.** `HTTPFile.read()` at offset 0 of a file larger than its block size sends a `GET` without `Range`, which always got the current version. `async_fetch_all` and `_cat_file` both call `session.get(url, **kwargs)`, so that request equals the one of `fs.cat`.

**Fix.** A second record per URL holds the version of which fsspec has received ranges. Its whole-file requests for another version get 409. If the URL changes first, the record is closed with a placeholder, so a program that only calls `cat` keeps getting each version. Both sides write the record with `only_if_first`, which decides a race. No format changed.

Refusing every request of fsspec once the URL has changed needed no record, but would have broken all polling with `cat`. journal/decisions/gateway.md shows why nothing identifies one handle, which is also why the 409 is permanent.

**Test.** `test_fsspec_read_of_the_whole_file_mixes_no_versions`, which fails without the fix.

**Cost and limits.** After one fsspec range and a change, `cat` and `get` of that mutable URL get 409, as does any program with aiohttp's default `User-Agent`. These requests take one more quorum check. Ranges that an older gateway served are not in the record.

**A custom `User-Agent`** was not recognized at first. The gateway now also matches the `Accept`, `Accept-Encoding` and `Connection` of an fsspec file. Those are less specific, so each such `User-Agent` has its own record, and one program's ranges refuse no other program's downloads. The same test covers it. At first this also refused `fetch` behind a proxy, which replaces `Connection`, so a request with `Accept-Language` no longer matches. A caller that overrides those headers too cannot be told from curl.

**That match was too narrow.** An independent test of the connectors noted that a custom `User-Agent` with `Accept-Language` escaped it, and so did one with another `Accept` or `Accept-Encoding`. The rule is now inverted: every request may be fsspec's unless its headers show another client. The same test covers these headers, and `test_other_client_gets_the_current_version_after_a_range` the exceptions. A first version exempted curl by its `User-Agent` alone, which would have ended the protection of fsspec with that `User-Agent`. The cost is that a program with its own `User-Agent` and no `Connection: keep-alive`, as behind a proxy, gets 409 for downloads once its own unconditional ranges get 409. An independent test met that with `curl -A app --compressed`. The rule stays, because fsspec can send the same headers, and the alternative is a wrong answer.

**Still open.** fsspec with all headers of requests sends the same bytes as requests, whose download must get the current version. `test_fsspec_with_the_headers_of_another_client_mixes_no_versions` is expected to fail.
