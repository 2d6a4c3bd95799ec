# Immutable URLs and ETags matched files of another cluster

**Found by** an independent test of the bindings, as a suspicion beside the same bug in pickles. The new test confirmed it.

**Cause.** Both consisted of the file's ID and version, and every cluster assigns the same IDs.

**Fix.** URLs have `cluster=ID`, which another cluster answers with 404. ETags and event IDs are `VERSION-GROUP-FILE-CLUSTER`. A URL without `cluster` is still accepted.

**Test.** `test_clusters_share_no_url_or_etag`, which fails without the fix.

**Cost.** An ETag of an older gateway no longer matches, so its holder gets the content again, or 412.
