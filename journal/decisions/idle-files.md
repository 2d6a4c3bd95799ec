# Idle files

## Problem

A file took 1.1 to 3.4 KB in each log replica, of which 40 B counted toward the index limit. Most of it was empty collections and
their first allocations. The sweeps of compaction, sealing and the search for dead chunks visited every file.

## Options

| Option | Result |
|---|---|
| Box the rarely used fields | Not built. The version queue and the first page of the index alone exceed 300 B |
| Encode idle files, and store those bytes in snapshots too | Rejected. Snapshots would be faster, but every field of a file would become a positional format |
| Encode idle files only in memory | **Kept.** It is not replicated state, like the packing of blocks |

The first plan let any small file be packed, with a flag for the sweeps. Sealing made that unnecessary: a file without unsealed
or partly shown blocks has no background work. The exception was a small write in a pack, whose dead chunks a sweep found through
the block. The sweep now visits the packs themselves.

## Measurements

The resident memory of the state machine alone, with 100,000 files and the system allocator:

| File | Memory | Charged |
|---|---|---|
| Empty | 92 B | 300 B |
| One sealed write of 50 KB, with its history and timer | 253 B | 512 B |

[Real processes](../measurements/capacity.md#idle-files) have held 3.8 million files. Snapshots, state checks and `fsck` still decode every file. A state check takes at most 1% of the time,
and the refresh of a snapshot 5%. A file is unpacked until its blocks are sealed, and while it has more than 16 versions, tags or extents.
