# Missed speed targets, and documents that disagreed

**Found by** a review of the records and the manual. Nothing was measured again, and no code changed, so there is no test.

| Entry | Where the manual states it |
|---|---|
| K32: a benchmark on 1,000 nodes over 100 machines did not finish | Added to docs/scale.md. It needs VMs, and was not rerun. Idle tunnels took half of each machine's only core; on one machine, a run with 1,000 nodes finishes |
| K45: stalls above 100 ms and 1 s | docs/performance.md and docs/scale.md. The figures of 233 and 1,753 ms were missing |
| K46: missed targets for throughput and cost | The tables of docs/performance.md |
| K47: steering loads the other disks, and compaction misses some reads | docs/repair.md and docs/compaction.md. Relayed reads were missing |

K48: docs/limits.md said that all data has three copies, despite coding. docs/configuration.md omitted `max_index_size`.
docs/performance.md said that a write "copies its buffer once" and docs/python.md that it is "never duplicated"; both hold, because it is
copied 1 MiB at a time.
