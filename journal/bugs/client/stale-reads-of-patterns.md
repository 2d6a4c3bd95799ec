# Two bugs in stale reads of tag patterns

**Found by** an independent test of the fix for absent tags.

| Symptom | Cause | Test |
|---|---|---|
| After `*-final` was absent, a lagging replica returns the removed `step-2-final` for `step-*` | Two patterns are related only if one matches the text of the other | `a_stale_read_returns_no_tag_that_an_overlapping_pattern_lacked` |
| After `step-*` gave 1 and `step-2` was absent, `step-*` needs a majority | The client cannot tell that the answer is not the absent tag | `a_stale_read_of_a_pattern_needs_no_majority_after_a_poll_of_the_next_step` |

**Fix.** Two patterns are related if one name can match both, which depends only on their prefixes and suffixes. The client has one replica apply the
selector, every related pattern that gave another result, and every matching absent name to the same state. It accepts the answer if all give what it has seen.
`SelectStaleVersions`, which no release has, now takes up to 16 selectors and reports absence.

**Rejected, and not built.** A replica that returns the name of the selected tag cannot show that it lacks a higher tag, which the other pattern has selected.
`a_stale_read_respects_the_version_that_an_overlapping_pattern_has_selected` has that case.

**Cost.** One more request for each 15 such selectors; not timed. Without a majority, a read is refused if a related pattern has changed since the
client saw it, unless the file has been written since. Below format version 3 there is no such request, so these reads need a majority or a later write.
`a_current_replica_needs_no_majority_after_listings_and_many_failed_reads` checks the availability.
