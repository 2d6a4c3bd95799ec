# Piece store and cleaner

## Format and recovery

Deletes write nothing. Tombstones would need space on a full disk and must outlive the pieces that
they cancel. Death is permanent and can be asked for again, so a restarted node simply finds its
deleted pieces dead a second time. Segment headers exist twice, so sealing can rewrite one.

The first tests on the simulated disk found two bugs that tests on real files had not:

- Power was lost between the fsync of a footer and that of the header that points to it. The scan
  decoded the footer as a batch, and the node did not start. Batch headers now flag the footer.
- An fsync failed and the process was killed. The new process read the batch from the page cache,
  acknowledged a repeated put as already stored, and a power loss then took the piece. An fsync at
  recovery does not help, because Linux has marked the pages clean. The first attempt truncated the
  file after the failure, which leaves the window before the truncation. Recovery now writes the
  unconfirmed tail again.

The cluster simulator found that the capacity was frozen at startup, so a grown file system gave no
space. Fuzzing found a panic on piece lengths that exceed their batch.

One unreadable sector in an unsealed segment kept a node from starting. Recovery now repeats a failed read
block by block, and uses zeros for a block that fails three times. Those zeros could look like a torn tail, so
the segment also counts as having lost pieces, or Raft entries. Counting the whole segment as lost would
be shorter, but a transient error or a loose cable would then discard intact copies.

## Index

One B-tree per lease and storage group gives ordered listings and has no rehash pauses.
`cargo run --release -p piecelog-storage --example measure_store COUNT 64`:

| Pieces | Process memory per piece | Deleting 1,000 | Recovery |
|---|---|---|---|
| 1 million (three runs) | 99 to 113 B | 1.7 to 2.2 ms | 1.1 to 2.0 s |
| 20 million (two runs) | 54 B | 4.0 and 9.0 ms | 49 and 60 s |

The machine was heavily shared. The growth is probably cache misses: a lookup searches one tree for
each storage group of the lease.

The trees then became sorted arrays of up to 64 entries, and each lease remembers its highest
sequence, so a new piece needs no search. Recovery was expected to become a series of appends, and
still took 31 s: concurrent writers and the cleaner leave segments out of order. Sorting a million
footer entries at a time gave the rest. Three alternating runs with 20 million pieces, shared machine:

| | Puts per second | Memory per piece | Deleting 1,000 | Recovery |
|---|---|---|---|---|
| B-trees | 160,000 to 202,000 | 58 B | 2.1 to 3.1 ms | 36 to 47 s |
| Arrays, sorted recovery | 648,000 to 839,000 | 31 B | 2.2 to 2.3 ms | 6.1 to 7.4 s |

Both rows use the node's allocator, with huge pages. The first table used glibc's, which probably
explains most of its slower deletes.

Deletes take up to twice as long beside 20 million pieces as beside 1 million, whose index is only 30 MB.
"Prefetch the index entries of a batch of deletes" loaded the chunks of 256 pieces in separate passes. In four
pairs of runs, 1,000 deletes took 0.9 to 1.2 ms against 1.1 to 1.5 ms beside 1 million, and 1.6 to 2.3 ms against
2.0 to 2.3 ms beside 20 million. The ratio did not improve, so "Remove the prefetch of deletes" removed it.

Two overflow writers per disk take puts once 512 KiB are queued, because one writer cannot copy and
fsync at the same time. Their gain has not been measured by itself.

## Cleaning policy

The targets are at most 2 bytes written per user byte and at most 2.5 times the retained bytes on
disk. They conflict, because a piece stays whole while one byte of it is visible.

Real runs: three nodes on one 8-core VM, headline sizes at 2,000 writes/s, four prefilled 256 MiB
files, skewed offsets, 10 s retention, so 1.87 GB retained. One run each.

| Garbage per live byte | Bytes written | Disk / retained |
|---|---|---|
| 0.7 (75 s, not yet steady) | 1.50 | 3.0 (at 2,500 writes/s) |
| 0.35 | 2.29 | 2.66 |
| 0.35, and compaction ranks young images lower | 2.13 | 2.68 |
| 0.05, without compaction | 5.62 | 2.48 |

The last row was an accident: the cleaner switched to its strictest limit below 5% of the file
system, which there meant 12 GB free. The limit now falls gradually, keeping garbage equal to free
space.

A throwaway model of the same workload (no compaction, no metadata, limit 0.35) compared policies:

| Bytes written per user byte | Skewed | Uniform |
|---|---|---|
| Survivors mixed with new pieces | 1.95 | 1.78 |
| Survivors in their own segments (chosen) | 1.86 | 1.67 |
| Two generations of survivors | 1.85 | 1.67 |
| Victim by garbage alone, not garbage times age | 1.97 | 1.65 |
| Victim by measured death rate | 1.89 | 1.66 |
| Limit 0.5 | 1.60 | 1.38 |
| Limit 0.7 | 1.42 | 1.21 |

Separation was expected to matter most and gives only 5%. The hottest pieces die before their
segment is cleaned under any policy. The garbage limit is the only strong parameter.

The cleaner ran at full speed above its limit and stopped below it, so it delayed puts in bursts. Its
step now grows from 256 KiB to 4 MiB, and its pause shrinks, as the garbage goes from 1 to 1.25 times
the limit. Its gain was measured only [together with compaction's](compaction.md#write-latency).

Segments empty in bursts, after which the pool deleted about 20 files that were needed again seconds
later. A busy disk now keeps what it used in the last 10 s. That gain was not measured by itself.
