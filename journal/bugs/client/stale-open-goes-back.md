# A stale open returned a file that its client had replaced

**Found by.** An independent test of the protocol.

**Symptom.** After renaming a new file over a path, the same client read the old file from a lagging node.

**Cause.** The client remembered versions by file ID, and nothing about paths.

**Fix.** It records lookups, listings and changes of paths, including what they imply for the paths below them. A stale answer
that differs needs a quorum check. `lookup_child`, which has no path, is not recorded; only the mount uses it, and it makes no
stale opens.

**Cost.** Up to about 8 MiB per client. The client cannot tell a newer answer from an older one, so without a majority it also
cannot open a path that another client has changed since it last saw it. Speed was not measured.

**Test.** `bindings/python/tests/test_stale_reads.py`, in which the only running node has missed the changes, and the unit tests
in `crates/client/src/observations/paths.rs`.
