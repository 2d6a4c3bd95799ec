# A client forgot what it had seen after `fork` or pickling

**Found by.** An independent test of the bindings.

**Symptom.** A child, or an unpickled file, read version 1 from a lagging node after writing version 2.

**Cause.** Both began with an empty session.

**Fix.** A child copies its parent's observations. If another thread held their lock at the fork, all of its stale reads need a
majority. A file's pickle holds the observations of that file, and a client's pickle all of them.

**Cost.** A client's pickle grows with the files and paths that it has used.

**Test.** `bindings/python/tests/test_stale_reads.py`, in which the only running node has missed the changes.

**Other calls.** K18 suspected more calls that do not record their versions. A review of every call of the client that returns a
version found none; what was missing were tags (K90) and paths (K91). The check on separate machines was not repeated.
