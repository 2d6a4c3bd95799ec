# The ranks of one read-only open read different versions

**Found by** an independent test of the connectors.

**Symptom.** About 80 of 100 collective reads of `grid@step-*` mixed steps.

**Cause.** Each rank opened the path by itself.

**Fix.** After a barrier, rank 0 opens the path and broadcasts the identity of its version. Each rank replaces or appends a selector in its own resolved path, and confirms that it names this version. That covers plain names, links and directory tags, and needs no client file. Repeating the open until the ranks agree would never end beside a busy writer. If a path leads to another file meanwhile, as after a rename, the ranks open their original paths.

**Cost.** Up to three collective calls and a few lookups for each open.

**Tests.** `test_ranks_of_a_read_only_open_share_one_version`.
