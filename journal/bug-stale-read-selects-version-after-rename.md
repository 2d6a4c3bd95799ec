# `read --allow-stale PATH` can return a version that the path never had (open)

**Found by** an independent check of recorded histories. A writer renamed `/current`, and then wrote through its handle. 62 of 412 concurrent
reads with the flag returned that write, on a healthy cluster. b3dce38 does so without the flag too.

**Cause.** `SourceVersion::open_snapshot` confirms the path afterwards only without the flag, because that takes a majority.

**Fix.** Not tried. A second stale lookup would narrow the race, but a lagging replica passes it, and a path that is replaced continually could
starve the read. Confirming wherever the pin was granted would be exact on a healthy cluster, and needs a short timeout for a root group without a majority.

**Test.** `a_stale_read_selects_no_version_from_after_a_replacement` is expected to fail.

**Cost.** None, because nothing was changed.
