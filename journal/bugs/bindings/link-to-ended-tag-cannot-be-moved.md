# fsspec could not move a link to an ended tag

**Found by** an independent test of paths, before the release.

**Symptom.** `fs.mv` raised `VersionExpiredError`, although it renames only the link.

**Cause.** A regression: `isdir` and `exists` follow the selector of a link, and `mv` called them for its sources, its target and the entries of merged directories.

**Fix.** For `mv`, such a link is an existing entry that is no directory. The links in a merged directory are not followed.

**Test.** `test_a_link_to_an_ended_tag_is_moved_and_replaced`.
