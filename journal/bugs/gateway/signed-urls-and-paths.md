# Signed URLs revealed foreign tags, and refused paths with links

**Found by** independent tests of restricted tokens and of the connectors.

**Symptom.** With `file=`, a restricted token could sign any path, and the errors of that URL described foreign tags. The `events_url` of a path with a link always gave 404.

**Cause.** The gateway's own token looked up a path that nobody had checked. `events_url` was signed with its links, which a signed request may not follow.

**Fix.** The signer's token must be able to look up the tag, no signed request follows a link, and only `VersionExpired` is passed on. `events_url` has the path without links, so it still follows a file that is renamed over it.

**Cost.** One more lookup for each signature.

**Tests.** `test_a_signed_url_reveals_no_foreign_tag`, `test_a_signed_events_url_follows_a_path_with_a_link`, `test_an_immutable_url_keeps_the_tag_that_its_pattern_selected`.
