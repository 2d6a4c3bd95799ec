# `status` counts freed chunks as retained (open)

**Found by** an independent test of the core.

**Symptom.** An 80 MiB file had 94% of each piece overwritten. Each node stored 80 MiB, but `status` showed 155 MiB retained and 75 MiB of history.
The used and free space were right.

**Cause.** The index counts whole pieces and entries. Only the leader's finder knows their dead chunks, and it keeps no totals.

**Designs considered.** None was built.

| Design | Why it falls short |
|---|---|
| The space report analyzes the overlaps of each block, as the finder does | Its scan would grow with all rows of the index instead of its blocks, under a timeout of 15 s. The retained size is a counter, and would stay wrong |
| Cap the sizes at what the storage nodes hold | It hides garbage that awaits reclamation, and says nothing about single files |
| A replicated count of freed bytes | It needs a logged command for each release, and a new snapshot format |

**Test,** expected to fail: `the_status_counts_no_freed_chunks`.

**Also fixed.** A version that only a pending clone or restore held was attributed to a gateway URL. The report cannot tell them apart, and now names both.

**Cost.** None in speed or formats.
