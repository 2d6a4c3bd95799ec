# Another program takes the log's reserve

**Found by** the simulator (../../decisions/log-reserve.md).

**Symptom.** While another program takes all free space on two log nodes, their groups stop committing until space is freed.
In the test, with segments of 128 KiB, that happened after 80 more commands. Nothing is lost.

**Cause.** A snapshot that lacks space returns the log's spare files to the file system, and the other program takes that space
first. The log can then be neither truncated nor extended.

**Designs considered.** None was built.

| Design | Why it falls short |
|---|---|
| Write the snapshot into a spare file | Each group would keep a file of 8 MiB. The reserve has two, and a node has nine groups by default. |
| Two preallocated snapshot files per group | It triples the space of snapshots, and still fails once the state outgrows them. |
| Keep the spare files, and log the entries again densely | It only postpones the stop. |

A complete fix must reserve space as the state grows, and refuse commands beyond that.

**Test,** expected to fail: `commits_continue_while_another_program_keeps_two_disks_full`.

**Cost.** None, because nothing was changed.

**Later.** Format 4 [fixes what was open](../../decisions/snapshot-space.md).
