# Deterministic simulation

## Own platform instead of turmoil

The faults that matter most here are disk faults: torn sectors, lost directory entries, an fsync that
fails and marks its pages clean, a restored copy with a new ctime, a full disk. `crates/sim-platform`
models them in about 1,000 lines on Tokio's paused clock. turmoil was not tried. The first run of a
whole cluster was already deterministic; the rules in `clippy.toml` had been in force from the first commit.

TCP never duplicates or reorders, and exactly-once commits rely on the transport not repeating an
attempt. The network therefore parses frames and disturbs only notifications (Raft messages). Calls get
their duplicates and reordering as they do in reality, from retries that overtake a stalled connection.

## Episodes

Purely random faults soon exceed the fault model, by damaging a second disk before the first is
repaired. So faults come in episodes with one victim disk, and the next episode begins when the nodes'
own readiness reports are clean. That also tests that those reports can be trusted.

Most instants of a lightly loaded cluster lie between operations, so crashes are timed by counting disk
operations, not by the clock.

## What it found

| Symptom | Cause | Frequency |
|---|---|---|
| A 43 KB read timed out | A size-limited read plan advanced one byte per request | 6 of 600 seeds |
| Repair never finished | A node that restarted on a full disk froze its capacity | 7 of 600 |
| No leader on full disks | The Raft log had no reserved space | 1 of 600 |
| A conditional write ignored a conflict, or reported a false one | For a version that only a tag retained, an image looked like a write, and a write undone by a restore left no trace | about 1 of 150 |
| A wiped node never joined | Its other seeds had been removed from the cluster | 1 seed |
| A version expired early | The time for which a commit waited for a majority counted toward the retention window | 1 of 20,000 |
| A bare majority did not resume | See `restart-rules.md` | 8 of 8,000 |

One failure was the simulator's own: its TCP sent no reset after a reboot, so a healthy node seemed cut
off for 10 s. Real TCP sends the reset only at the next retransmission, so the model is now slightly
optimistic.

## Planted bugs

They are text substitutions applied to a copy of the source, so that production code has no hooks. CI
checks that each still applies.

The first version counted any seed that failed with the bug and passed without it. That was too weak: a
planted bug shifts the random sequence, and "no ReadIndex" was "detected" through an unrelated full-disk
bug. Each bug now names its expected symptom.

Thirteen of fourteen planted bugs are detected within 600 seeds; an acknowledgement at one copy needs
the most, 508. The fourteenth, a storage membership change that completes without copying, was not
detected in 600 random seeds or in 1,000 of node replacement, probably because continuous repair copies
the same pieces within seconds. An episode that drains all holders onto nodes with full disks
takes that repair away, and detects the bug at its first seed.

At 703d44d, 14 of the 15 bugs showed their symptom within 115 seeds. The skipped directory fsync failed 43 of
169 seeds, but through nodes that did not return after a restart, and in none through the history. Its
expected symptom is now that one.

## Result

Seeds 0 to 19,999 pass at 036f7df: 1.1 million simulated seconds, 26.8 million operations and 8.9 million
verified reads, in about 3 core-hours.

Seeds 0 to 8,999 pass at 7e67e5d (12.3 million operations), and 9,000 to 13,499 at 31a24b3 (6.0 million).
