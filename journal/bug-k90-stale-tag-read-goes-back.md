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
