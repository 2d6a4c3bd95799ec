# `status` counted freed chunks as retained

**Found by** an independent test of the core.

**Symptom.** An 80 MiB file had 94% of each piece overwritten. Each node stored 80 MiB, but `status` showed 155 MiB retained and 75 MiB of history.
The used and free space were right.

**Cause.** The index counts whole pieces and entries. Only the leader's finder knew their dead chunks, and it kept no totals.

**Fix.** The finder remembers the dead bytes of each piece that it reports, and discards the pieces that have died in each round. The leader
subtracts their sum from the retained size. The space report analyzes the overlaps of each overwritten block as the finder does, and omits the dead chunks of each entry.

| Rejected design | Why |
|---|---|
| Cap the sizes at what the storage nodes hold | It hides garbage that awaits reclamation, and says nothing about single files |
| A replicated count of freed bytes | It needs a logged command for each release, and a new snapshot format |

**Tests.** `the_status_counts_no_freed_chunks` and `the_status_follows_freed_chunks_through_a_tag_a_restart_and_a_removal`.
`the_status_counts_no_freed_chunks_during_a_failover` is expected to fail: it gets 12 MiB instead of 8.

**Also fixed.** A version that only a pending clone or restore held was attributed to a gateway URL. The report cannot tell them apart, and now names both.

**Cost.** The leader keeps a hash entry of 24 bytes for each partly dead piece, outside the index limit, and each round visits all of them; not timed.
The retained size lags by one round. It is an upper bound without a leader, and until a new leader has finished its sweep. A report has a timeout
of 15 s, so it analyzes at most 2^25 rows per log group, and counts whole entries in further blocks. Dead chunks in a stripe that a coded piece still needs count as awaiting reclamation.
