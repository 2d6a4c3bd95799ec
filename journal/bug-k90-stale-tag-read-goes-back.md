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
