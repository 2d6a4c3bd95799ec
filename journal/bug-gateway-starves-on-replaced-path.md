# The gateway could not serve a path that is replaced frequently

**Found by** an independent test of the fixes to the clients.

**Symptom.** With a round trip of 40 ms and ten renames over the path per second, each download ended with 503.

**Cause.** The fix for listings of tags made every request look up its path a second time, and both lookups rarely fit between two renames.

**Fix.** A download without a tag skips the second lookup if it has the version that the first one recorded.

**Tests.** None in the project; the finder's script was run.

**Cost.** None.
