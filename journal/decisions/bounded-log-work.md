# No call holds up a log group

A log group applies commands one at a time, under the lock that its queries also take. Several ordinary calls
held that lock for up to seconds. The target is at most 50 ms for a write to any other file, with no election.

The figures are the longest 64-byte write to one file of each log group, in milliseconds. Three nodes ran on
tmpfs, on a 32-core machine with a load average of 50 to 80 from other work, so they are noisy and too high.
An idle cluster gave 6 to 25.

| Cause | df28858 | Now | Change |
|---|---|---|---|
| A conditional write of 300 MiB, 4 bytes in every 8 | 3,978 | 16 | Strides are compared arithmetically |
| 1,000 waiters on `*-done`, 99,000 tags | 7,776, with elections | 37 | Waiters compare only new tags |
| One write of 524,288 runs | 170 to 545 | 9 to 79 | Steps |
| One write of 4,194,304 entries | 154 to 1,045 | 23 to 55 | Steps |
| 4,000 ranks write to the same 1,000 blocks | 514 to 1,150 | 63 to 773 | Admission; larger blocks cost more |

## Bursts of wide writes

Each command was already bounded, but one Raft entry held 200 of them. The leader now estimates each costly
command and admits a fixed amount of work at a time. That needs no replicated state.

Admission alone gave 103 to 569 ms. The guess was that all 1,000 blocks double their entry vectors at the same
version, which no budget counted. Charging a quarter of a unit per entry, and applying all pending copies to a
block in one visit, gave 54 to 328. Charging four times as much, with half the budget, gave 63 to 773 under a
higher load, so that gain is unproven. The same commands on the state machine alone, with the system allocator,
never took 8 ms. In the nodes, the largest item of the profile was the kernel clearing new pages (12%), so the rest
is probably the first touch of memory on a busy virtual machine. It needs a measurement on an idle machine.

The burst itself took 9 to 17 s instead of 3 to 6 s, because each admitted batch waits for a Raft round trip.

## Large records

| Option | Result |
|---|---|
| Keep runs unexpanded in the pending copy | Not built. Finding the runs of a block costs all runs, and 524,288 runs must still be decoded in one command |
| Expand on the leader before proposing | Not built. Followers would still stall |
| Lower the limits | It would break released programs |
| Log the sorted record in parts of 8,192 entries | Kept |

The price is paid by the large write: 1.5 to 1.9 s instead of 0.7 to 1.0 s for 524,288 runs, and 6 s instead of
0.2 to 0.7 s for 4,194,304 entries. A contiguous write needs steps only beyond 6 GiB.

## Conditions

The rows of one strided run repeat their offsets within the stride of another, so at most about 1,024 rows per block
decide an overlap exactly, and 2 if the strides are equal. Many short runs still use the sort of all rows. If the budget
of the command ends first, the leader decides on a clone of the file. It refuses other commits to that file meanwhile,
because an optimistic retry would never finish on a busy file.

## Tag patterns

A search alternates between the tags by version and the names with the pattern's prefix, and stops when either
ends. That does not help `*-done`, so a waiter also remembers its revision and compares only the last 64 added
names. A cache of patterns was rejected, because waiters with one pattern per rank would evict each other.

## Found by reading

These were changed without a measurement.

| Work | Bound |
|---|---|
| The status counted all files and leases | Counters |
| All reads after one quorum check ran on the applier | Other tasks run them, 32 each |
| Plans of fragmented blocks, diffs and version lists | They run on a clone of the file |
| One unlock granted n waiters in n² steps | One pass with a temporary index |
| Deleting many files, or a file with 100,000 tags | Several commands; maintenance removes the other tags |
| Expiring 1,024 leases with many pins or locks | A command takes as many as its budget allows |
| A page of live pieces visited any number of empty files | 8,192 files |

Three commands still grow with one client's or file's limit: ending a lease with 262,144 pins, completing a collective tag
of 1,048,576 ranks, and applying a record that has all of its 524,288 runs in one block.

## 300 readers of one hot range

`piecelog bench forecast --files 1 --file-size 64KiB --write-size 8..64 --offsets uniform --readers 0 --dashboards 300
--read-size 64KiB --orphan-rate 0`, with `--rate` and `--dashboard-rate` as below. Each read fetched one piece for every
write since the last image. Compaction needs the same fetches, so it fell behind, which made the reads slower still.
Inline writes remove the cause, because recent writes arrive in the plan and older ones share a piece.

| Read p99 in ms | 5,000 writes/s, 600 reads/s | 5,000 and 3,000 | 20,000 and 3,000 |
|---|---|---|---|
| One piece per write | 828 to 10,265 | | |
| Inline writes | 6 | 353 | 3,539 |
| Inline writes, under twice the load from other work | 8 to 18, once 624 | 633 to 2,839 | 8,016 |

Three alternating runs at the lowest rate gave 8,651, 4,028 and 4,522 for df28858, and 18, 12 and 8 now. At 3,000 reads/s the
target is missed. A read then costs about 0.8 ms of CPU time, including its share of the writes, and half of that is in the
benchmark's processes. The guess was that compaction's own query waited behind those of the readers. It now has its own queue,
as each file has, but the noise hid any gain. Merging the runs of a plan on the log replica has not been tried.

## With event loops

On an idle machine, in one run with the consensus loop and an applier that releases its lock every millisecond, the longest write was
14 ms beside the 4,000 ranks, 42 ms beside 524,288 runs, 16 ms beside 4,194,304 entries, and 5 ms beside the pattern waiters.
