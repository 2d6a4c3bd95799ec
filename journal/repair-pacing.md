# Pacing repair

## Problem

The longest write took 233 ms in the second in which the replacement of a lost node began (`verification.md`).
Each peer of each group has its own repair task, and the rate limit was charged only after a round. By calculation, a node
that joined three coded groups therefore asked for 15 times 4 times 2 MiB at once, or 0.2 s of its link.

## Options

The commit "Prototype variants of uploads, TCP settings and repair pacing" has each behind an environment variable.
They ran on VMs on shared hosts: 3 log nodes with 2 cores, 8 storage nodes with 3 and 3 client machines with 4. The load was
`bench forecast --prefill --files 3 --file-size 1GB`, the replacement timeout was 10 s, and one storage node was killed.
No operation failed. Times are in ms, and a p99 is that of one second, averaged over the client machines.

| Concurrent rounds; bytes per holder | 1,000/s: longest write during repair | Typical p99 before; highest during | 4,000/s: longest write as repair begins |
|---|---|---|---|
| Unlimited; 2 MiB (before) | 94, 41 | 26; 42 and 32; 36 | 138 |
| 2; 2 MiB | | | 152 |
| 2; 256 KiB (chosen) | 34, 51 | 28; 24 and 21; 28 | 145 |
| 1; 256 KiB | 47, 83 | 24; 34 and 22; 41 | 96 |
| 2; 256 KiB, at 60 MiB/s instead of 200 | | | 80 |

**These runs do not prove a gain.** The old code did not repeat its 233 ms, and at 4,000/s the longest write before
the fault was already 71 to 137 ms. At 1,000/s, two runs had writes of 133 and 100 ms between the kill and the replacement,
whose cause was not traced. The limit was kept because it bounds what uploads can queue behind, to about 2 MiB, or to two
pieces if they are larger. A lower rate was not chosen, because it lengthens the time with reduced redundancy on idle clusters too.

A round stops counting after 250 ms, so that a silent holder cannot stop the repair of other groups for its 20 s timeout.
The cost is a lower rate over long round trips: by calculation, 10 ms allow 200 MiB/s of shards and 50 MiB/s of small copies.
`fsck` transfers no data, and keeps its batches of 2 MiB.

## Result

One run on the reference cluster, with 600 clients, 1,000 writes/s and a replacement timeout of 15 s. All reads were verified.

| Storage node | Longest write in ms |
|---|---|
| No fault | 56 |
| Paused for 5 s | 34 |
| All packets that it sends are lost for 6 s | 41, and 57 after its return |
| Killed | 75 |
| Its replacement begins | 140 on one client machine, and at most 27 on the other five |

In those two seconds, the host withheld over half of that one machine's CPU time (steal time), which is the likely cause.
The p99 per second of the other five was 10 to 25 ms, against about 17 ms before. Redundancy was full 19 s after the kill,
of which repair took 4 s.
