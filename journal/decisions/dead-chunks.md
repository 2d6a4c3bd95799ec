# Releasing the dead parts of pieces

A piece stayed whole while one of its bytes was visible. Overwrites of 1 to 215 KB therefore kept about
twice their visible bytes, and only compaction could free the rest. That cost a third of all uploads, and
a full disk never recovered, because an image needs space first.

## The difficulty

A block knows which of its bytes are overwritten, but a piece may have entries in other blocks, in clones
and in pending copies. The index has a reference count per piece and no reverse map.

| Option | Outcome |
|---|---|
| A replicated count per chunk, kept by the overlap analysis | Not built. Entries do not record when each of their parts was overwritten, so it needs a new snapshot format, and work in every commit on every replica |
| Deciding in each block alone | Wrong for shared pieces, and nothing marks them. It is the planted bug `chunk-release-ignores-other-references` |
| Small steps under the state lock | Not built. A clone and a deletion between two steps leave a count equal and the references different |
| Rounds on a copy-on-write snapshot, on the leader (chosen) | A piece is reported only if one round has seen as many entries as its count. The unreplicated map of where pieces were seen is only a hint |

One replay of a block in version order serves all holds: a range is dead if the entry that overwrote it is at
or below the floor, and no hold lies between the two versions. Entries above the floor are ignored, because a
superseded image there may be removed, which makes its inputs visible again.

Nodes do not store releases durably, and the leader's queue keeps 10 s. A gap or a new term starts a sweep
of 32,768 entries per round. Clients bridged gaps of up to 4,096 bytes in one fetch, which can be exactly a
dead chunk. They no longer do, and release waits until earlier clients are refused.

## Figures

All are single runs on a shared 32-core machine with a load average of 30 to 110, so times are inflated.

The scoreboard's row S2 at a sixth of its size and rates, uniform, with a temporary switch: the disk ratio is
9.92 without release and 7.33 with it. Both include the Raft logs and the reserves, which do not shrink with
the files. The bytes written are the same: 3.31 and 3.32.

A 150 MiB file with 32 MiB of history on disks of 256 MiB, with a window of 15 s: overwrites filled the disks,
resumed within 9 s, and wrote another 430 MB in 108 s.

The median round for one second of writes, from `index_benchmark`:

| Options | Reference count looked up for every entry | Only for changed ones (chosen) |
|---|---|---|
| `--rate 20000 --file-size 50GB --commit-count 4000000` | 322 ms | 104 ms |
| `--rate 50000 --file-size 50GB --commit-count 6000000` (p99; half the run precedes any expiry) | 1,600 ms | 511 ms |
| `--rate 20000 --file-size 2GB --write-size 4KB --commit-count 1000000 --retention-seconds 10 --image-interval 250` | 79 ms | 55 ms |

Commits were 1.3 to 1.5 times slower in the runs of the first column, so part of the gain is noise. The profile
had 38% of the whole benchmark in those lookups; the first guess had been the 4 MB owner map, which had 10%.
A round is followed by a pause of four times its duration, so a high rate delays release instead of taking a core.

## What went wrong

- With release enabled before repair could copy a partly released piece, nearly every simulation failed to heal.
- The property test found an image of a hole beyond the size of a truncated file. Those bytes are never
  overwritten, so they stay live. Compaction keeps holes, so the test exempts them.
