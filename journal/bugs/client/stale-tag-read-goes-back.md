# A stale read at a tag went back to an older step

**Found by.** An independent check of recorded histories.

**Symptom.** After a leader kill, `read(version="step-*", allow_stale=True)` returned version 2 after version 3.

**Cause.** A replica compared only its latest version with the client's, and a tag creates no version.

**Fix.** The client records what each name and pattern selected in reads, pins, waits, listings and tag changes. It repeats a
stale read with a quorum check if the answer might be older. An applied index in every response would be exact, but would change
the protocol, and protect no cluster before its upgrade; it was not built.

**Cost.** Up to about 8 MiB per client. Without a majority, a stale read also fails if the tag has changed since the client saw it
absent, replaced or lowered. Speed was not measured.

**Test.** `bindings/python/tests/test_stale_reads.py`, in which the only running node has missed the changes, and the unit tests
in `crates/client/src/observations/tags.rs`.

## Two gaps in that fix

A later test of the core found both, with a lagging replica.

**A pattern selected a tag that the client had moved and removed.** The client rejected only the tag's last version. It now rejects every
version up to the highest that the tag had, and all versions if it knows that the tag was moved, unless it has seen another matching tag at
the selected version. The test is `a_pattern_selects_no_former_version_of_a_moved_and_removed_tag`.

**A tag name went back behind a pattern.** After `release-*` had selected version 2, `release-a` selected version 1. The client does not learn
which tag a pattern selects. Refusing every lower version would have refused `step-3` after each read of `step-*`. The client instead has one replica
apply the name and the pattern to the same state, and checks both. That costs one request per such pattern, and needs a majority below
format version 3. The test is `a_stale_read_by_tag_name_respects_what_a_pattern_has_selected`.

## A tag that was lowered before the client first saw it

**Found by** another independent test of the core. A reader saw `published` at version 1 after a rollback, and a stale read then returned the withdrawn version 2.

**Cause.** The client accepted any higher version than it had seen, unless it knew that the tag had been lowered.

**Fix.** Only the same version agrees with an observation. That alone would refuse the newest step to every reader that had seen an earlier one, which is
the main use of stale reads. After it has seen a tag, the client therefore fetches the file's latest version in the background. A replica with a higher
version is provably newer, and may give any answer.

**Cost.** Up to one status query for each call that sees a tag, at most one per file at a time; not timed. Without a majority, a changed tag is refused
if the file has not been written since the client last saw one of its tags, or if that query had failed.

**Tests.** `cluster/stale_tags.rs` has both directions. The unit tests of `observations/tags.rs` that accepted a higher version now refuse it.

## A tag that was removed before the client first looked

**Found by** an independent test of the preceding fix, with random tag histories.

**Symptom.** `list_tags` lacked `step-2`, or a read of it failed. A later stale read of `step-2` or `step-*` returned its withdrawn version.

**Cause.** A listing recorded absence only for names that the client knew, and an absent tag was assumed never to have existed.

**Fix.** The client records the time of each listing, which excludes all other names. Every absence counts as a removal.

**Cost.** Without a majority, a stale read is refused if it may select a tag that the client saw absent, unless the file has been written since.

**Tests.** `a_stale_read_returns_no_tag_whose_absence_was_observed`, and `a_listing_excludes_unlisted_names_after_a_merge_or_an_overlapping_call`.

## In an outage, a stale read of one tag made the others unreadable

**Found by** the same test. The version bound caused this regression.

**Symptom.** `published` and `step-*` had moved to a new version. Without a majority, only the first one to be read was available.

**Cause.** Each observation cleared the file's version bound, and only a majority could restore it.

**Fix.** The bound stays, with the time of its query. The answer of a replica above it is checked against the observations that ended later.

**Cost.** A third request, to a majority, if that check fails too; not timed.

**Tests.** `stale_reads_of_several_advanced_tags_need_no_majority`, and `a_version_bound_does_not_cover_a_tag_that_was_observed_after_its_query`.

## A tag that only a listing of versions, or a failed wait or change, lacked

**Found by** a search for the same mistake in other calls.

**Cause.** `list_versions` recorded the tags that it returned, but not the absence of others. A wait that timed out, and a failed `remove_tag` or
`add_tag`, recorded nothing.

**Fix.** The client records one range of listed versions per file, in which a stale read may select only a tag that the client has seen. The other calls
record the absence, as a failed read does. The mount lists a version only for its commit time, so it uses a call that records nothing.

**Cost.** One status query in the background after each such call; not timed. The range also covers the gaps between listings. Without a majority, a tag
that was added within it is refused, unless the file has been written since.

**Tests.** `a_stale_read_returns_no_tag_that_a_version_listing_lacked`, `a_stale_read_returns_no_tag_that_a_failed_call_lacked` and
`a_version_listing_excludes_unlisted_names_only_at_its_versions`.
