# Verifying reads without trusting the servers

## The benchmark's verifier

**Problem.** Every read of a 10-minute run with 12 million overlapping writes must be checked, across
processes and machines, on the cores that the servers also use.

| Option | Why not, or result |
|---|---|
| Self-describing payloads | They show that bytes come from some write, not from the newest one, and a 1-byte fragment describes nothing. Not built. |
| A shadow copy of the file | 200 GB, and one more copy per pin. Not built. |
| All write records in per-block lists | An estimated 28 bytes per write without bound: 5 GB for an hour at 50,000 writes/s. Not built. |
| Visible extents in copy-on-write blocks, replayed behind a watermark | Chosen. Memory follows the visible extents and the pins. |

Each worker states that it has reported all operations that started before some time. A correct
operation with a lower version cannot start after one with a higher version has ended, so everything
that ended before the lowest such time can be replayed in version order and forgotten. The same order
makes the staleness check one comparison per operation. Readers send a CRC-64 instead of bytes.

- Tokio's timer has a resolution of 1 ms, which an open loop would count as latency. The generator uses a timerfd.
- The first checkpoint run reported 130 false mismatches. The release of a pin sorts under the pinned
  version, and so was replayed before the later restore that used it. A restore now ends the pin itself.
- A scan of a sparse file reports about 7 GB/s because holes are free. The report counts them; `--prefill` avoids them.

## The history checker

**Problem.** A write with an unknown outcome may have created any version that no acknowledged write
explains. A general linearizability search is unnecessary, because the store returns the order.

Digests would only say that a read is wrong. Payloads are therefore arithmetic progressions modulo 251,
and a history holds every byte as a few runs. The modulus is prime because a period of 256 would hide a
piece that is misplaced by a power of two.

The checker keeps every content that the unknown writes allow. Writes that never applied stay
candidates forever, so three adjacent gaps with 20 candidates would give about 7,000 contents. A first
pass considers only writes whose calls overlap the gap. If it fails, further passes allow delays of 10 s,
60 s and any length. With the last of these alone, a pass could exceed 2,000 contents just where the first had
found a violation, and so hide it. The report now counts such versions as undecided.

### Calls without version numbers

The mount returns no version for a write or for a read of the latest version.

| Option | Why not, or result |
|---|---|
| Record its writes as unknown outcomes | A lost write would pass. Not built. |
| Look each version up through another client | It fails during faults, which is when it matters, and trusts the log. Not built. |
| Search for the order during the replay | Chosen. Numbered calls bound each call's version, so only overlapping calls multiply the states. 98,000 operations take 1.2 s. |

A read is assigned to the first version that it matches, because a later one can only constrain its
successors more. An unknown write is no candidate for a version that the pending successful writes need.

Other promises reduce to the same calls:

- A read-only descriptor is read in parts over several seconds, by `pread` and `mmap`, and recorded as one
  read at the time of its `open`.
- A lock holder calls `fstat` and writes at that size. It is recorded as an append, which it is only if the lock
  excludes others.
- `SEEK_END` is recorded as a stat. A `stat` and the `copy_file_range` after it are recorded as one read.
- A copy without a `stat` is a read too. It starts at or before a size that Linux cached about 20 ms earlier, and half
  of them find cached pages. A `sendfile` or `splice` may be short, so its length is its count unless that is 0.
- The position after an append is recorded as the size of its version.
- A call through the descriptor of a moved directory is recorded under the directory's new path.
- A path that is replaced by renames is recorded as one file, whose n-th content has n bytes.

### Order between machines

| Option | Why not, or result |
|---|---|
| Wall clocks and an assumed skew | 752 false violations in the first run below, and blind within the skew |
| Wall clocks, corrected afterwards | It assumes linear drift |
| Offset bounds from periodic exchanges | Sound, but each call needs both a local and a global interval. Not built. |
| Asking one time server before and after each call | Chosen. It needs no change to the checker, and costs two round trips per call |

## The promises, and what checks each

R, P, M and H are the Rust client, Python with fsspec, the mount and HTTP. A letter means that the recorded
history of that interface is checked against the promise while nodes fail.

| Promise | Stated in | Checked |
|---|---|---|
| P1: an acknowledged write survives the loss of one node per group, and any power loss | README, guarantees | R P M |
| P2: one order of dense versions; a read is exactly one version, with its size and holes | README, guarantees | R P M H |
| P3: reads, opens and stats of the latest version are current | Guarantees, mount | R P M H |
| P3: a stale read never goes behind its own client | Guarantees | R P |
| P4: an unacknowledged write appears whole, at most once, or not at all | Guarantees | R P M |
| P4: any other error, an abort or a discarded stream applies nothing | Guarantees, Python | R P; M for `ESTALE` and `ENOSPC` |
| P5: a minority refuses writes and reads of the latest version | Guarantees | R P M H |
| Vectored, strided and transactional writes are one version, and a later range wins | Python, Rust | R P |
| Appends never interleave | Python, mount | R P M |
| A buffer may be reused when its call returns | Python | P |
| Versions last for the retention window and the history size; expiry is permanent | Versions | R P M H |
| A pin lasts for its lease, past the removal of its file, and through pickling | Versions, Python | R P |
| A tag names one version until its removal or TTL | Versions | R P M H |
| Collective tags, clones, diffs and per-file retention | Versions | R |
| Restores and conditional writes | Versions | R P, against the writes of R P M |
| Fencing | Versions | R P M |
| Watches, events and logs report existing versions in order | Versions, gateway | R H |
| Creating, renaming and removing take effect at one instant | Guarantees | R P M, seen by all four |
| A rename replaces its target in one step | Guarantees | P M, seen by P M H |
| An fsspec reader, and `cat_ranges`, are one version; a writer is one version | Python | P |
| A system call of any size is one version | Mount | M, up to 8 MiB and 600 buffers |
| A read-only open is one version, with `fstat` and `mmap`; `NAME@SELECTOR` and `NAME@` | Mount | M |
| `fcntl` locks and `flock` exclude other machines, and an expired holder cannot write | Mount | M |
| An exclusive `flock` on a pinned version does the same, and moves the pin | Mount | M |
| An unlinked file stays usable | Mount | M, for one lease timeout |
| `SEEK_END` is current; `copy_file_range`, `sendfile` and `splice` are current or fail | Mount | M; without root, only `SEEK_END` and `copy_file_range` after a `stat` |
| The position after an append is the end of its data | Mount | M, as root |
| A call never acts on a directory that took the path of the one it resolved | Mount | M, for creating and unlinking |
| Immutable and signed URLs last, at any gateway; ranges, `ETag` and 304 are right | Gateway | H |
| A range reader of a mutable URL never gets a second or superseded version | Gateway | H |
| A majority serves writes, and redundancy returns by itself | Guarantees, repair | The fault runner's probes, `status` and `fsck` |
| Compaction and cleaning change no version; full disks lose nothing | Compaction | All four |
| Dead pieces are reclaimed | Repair | The simulator |
| Nodes can be upgraded one by one under load | Operations | All four, in the upgrades below |
| A failed storage node or leader delays writes by about 100 ms or under 1 s | README | `piecelog-faults stall` |

Only ordinary tests, without a history under faults, cover C and Fortran, the CLI's exit codes, `fork`,
`--batch-writes`, asynchronous reads, callers under a debugger, appenders that share a position, locks relative to
`SEEK_END`, shared locks, reopening through `/proc`, listings of several pages, tag patterns with several matches, directory
renames through the mount, the order of lock waits, the removal of abandoned temporary files, tokens and TLS, the limits,
and recovery from the loss of a majority. The other speed figures belong to the benchmarks.

**Does the check detect wrong answers?** `test_interfaces.py` changes one reply, repeats one read late and adds one
lost write in a real history, for each interface. `crates/faults/planted-bugs.toml` has seventeen bugs in the interfaces'
own code.

One was at first not detected: a gateway that resolves the latest version at any replica. Three other steps of a
request need a majority and so hid it: the lookup of the path, the record of the mutable URL, and the pin of a new
version. Each gateway now has a poller that signs a rarely written file by its key, which needs none of them. Four
cut-offs gave 274 violations. A single one can find its gateways stopped, so each planted bug now gets three rounds.

`test_one_wrong_read_is_detected[mount]` failed for about 1 of 1,354 mutations. We could not repeat that with 1,053
mutations of two new histories, nor with 2,000 generated ones whose calls overlap by up to two positions. With
overlaps of up to six, 107 mutations of 10,000 histories failed the same assertion. The checker rejected every one,
but described only the state that it eliminated last: 105 were reported as a lost write (P1), and 2 did not name the
read. It now names each read that has matched no state, and reports P1 only if there is none.

A fix can also disable a check. When the gateway began to ignore unknown query parameters, the range readers' URLs
were no longer new, which leaves them only 409. Each now has a file of its own, and a planted bug guards that.

## Partitions between real processes

Network namespaces drop real packets, but need privileges that a test container often lacks. The fault
runner uses a proxy in front of each node, and finds the calling process through `/proc`. It can also
block one direction while the other keeps flowing, which packet loss cannot do to TCP. Its cost is an
extra hop in every latency that `piecelog-faults stall` reports.

Two defects of the proxy first looked like defects of the cluster:

- It scanned `/proc` after a fault began, and all links waited about 300 ms for that. It now scans first.
- It remembered the PIDs of killed nodes. After the PIDs wrapped around, it took the runner for a
  cut-off node, which then reached only that node. It now keeps one PID per node.

## What the faults found

| Finding | Found by | Result |
|---|---|---|
| A leader with 400 ms of added delay kept its leadership, and writes took up to 1.66 s | Separate machines, at be15c8f | It hands leadership over |
| A kill of all nodes 1.4 s after a wiped node rejoined left a bare majority waiting, although the status was healthy. The new node had not stored its peer's disk generation yet | `piecelog-faults run`, fault 25 of seed 13, at 4fc54a0 | Generations are stored at once, and count toward readiness |
| The status was healthy 24 ms after a link between two nodes had been cut for 8.5 s. After a kill of all nodes, those two rightly waited for the third | `piecelog-faults run --disk-size 2GiB`, fault 36 of seed 12, at 3857bbd | Full redundancy requires every voter to know the generations of the others. Readiness still ignores a silent voter |
| A restarted local node found its port taken, on machines whose ephemeral ports start at 16384 | `piecelog-faults run` | Local clusters use lower ports |
| A range reader got a second version from another gateway: 35 violations in 30 s. The fault was known | `run --interfaces`, at 0789b3b | The cluster records what each URL has served |
| While renames replaced a file, 2% to 16% of the opens, pins and stats of its path failed as not found, in every interface | `run --interfaces`, without any fault | Operations on a path repeat the lookup |
| A large read through the mount that failed after its first request returned a short count. The next read continued in a later version | Deciding how to record a short read, then pausing all nodes during one | The mount fetches the whole call first |

## Thirty minutes on separate machines

At b0d424b, a cluster of three nodes and one of five shared five virtual machines, and three more
machines ran the clients. Retention was 3 s, the history size 1 MiB, the lease timeout 8 s and the
replacement timeout 15 s. In 31 minutes they went through 106 random faults: 18 power losses of one
machine, 12 of three at once, 9 machines replaced by empty ones, 35 partitions (two-way, one-way and
partial), 11 pauses, 9 clock steps of two days, 6 slow disks, 5 slow or lossy links, and 1 kill.

| | Three nodes | Five nodes |
|---|---|---|
| Recorded operations | 902,101 | 1,342,646 |
| Acknowledged writes; unknown outcomes | 343,077; 994 | 511,405; 1,182 |
| Reads verified; not verified | 349,992; 65 | 524,925; 164 |
| Benchmark writes at 500/s; errors; mismatches | 975,020; 0; 0 | 975,020; 0; 0 |
| Longest benchmark write | 43.9 s | 27.3 s |
| Violations with the raw times and a skew of 100 ms | 38 | 714 |
| Violations with corrected times and a skew of 5 ms | 0 | 0 |

The assumed skew was a wrong guess: each listed violation was an inversion by little more than
100 ms. The order of acknowledged commits bounds the offset between two clocks from both sides. Those
bounds put one client machine 66 ms ahead at the start, gaining 25 µs per second, and another a steady
17 ms ahead. The two clusters gave the same lines independently, to within 1.5 ms. The second check
subtracted one straight line per clock, and so is 20 times as strict between clocks. Times of the same
clock compare exactly in both.

The longest writes came when one machine lost power for 22 s within a second of another's
replacement, and was then paused for 10 s. The groups with both had no majority. In the simulator, we
cut the second machine's power at 100 ms steps after the empty one started. Writes stalled only while
the empty node was not yet a voter, which took 0.4 to 0.6 s, and resumed within 0.9 s of the second
machine's return. Until then the survivor cannot know what the other two had committed.

A second run, at 174ad25 with the same settings, measured the clock offsets directly, by a UDP exchange
every 10 s. That gave 151 ms and 25.6 µs per second for the first machine, which continues the first
run's line, and every sample was within 1.1 ms of the fitted line. In 30 minutes there were 90 faults:
36 power losses, 5 replaced machines, 33 partitions, 7 pauses, 3 slow disks and 6 slow, lossy links.

| | Three nodes | Five nodes |
|---|---|---|
| Recorded operations | 721,014 | 1,159,570 |
| Acknowledged writes; unknown outcomes | 272,551; 930 | 441,871; 1,168 |
| Reads verified; not verified | 280,124; 26 | 451,962; 22 |
| Benchmark writes at 500/s; errors; mismatches | 920,020; 0; 0 | 920,020; 0; 0 |
| Longest benchmark write | 22.5 s | 22.8 s |
| Violations with corrected times and a skew of 5 ms | 0 | 0 |

## All interfaces on the same files

The runs on separate machines used `scripts/check-machines` with six servers of 2 cores, three clients of 4
cores and a time server, at a round trip of about 2 ms. Their faults were power losses of one or all servers,
partitions, pauses of servers and clients, lossy links, a clock step and one replaced machine; the last run added a
slow disk. The runs on one machine used `piecelog-faults run --interfaces python,mount,http` on tmpfs, with
each fault once. In all of them, each mount and gateway was also killed or paused about every 30 s.

| Machines | Commit | Faults; power losses | Operations: Rust, Python, mount, HTTP | Unknown writes | Reads verified; not verified | Violations |
|---|---|---|---|---|---|---|
| Separate, 5 min | d4f8943 | 14; 6 | 130,504; 76,913; 45,033; 37,086 | 606 | 113,586; 0 | 6, all of the replaced path above |
| Separate, 9 min | 7e67e5d | 46; 15 | 284,212; 143,828; 67,004; 58,422 | 1,514 | 214,739; 118 | 0 |
| Separate, 5 min | 31a24b3 | 16; 7 | 152,292; 79,290; 40,316; 36,352 | 581 | 119,862; 0 | 0 |
| One, `--nodes 5 --seed 8` | 31a24b3 | 17 | 160,475; 68,854; 62,056; 36,586 | 182 | 127,650; 0 | 0 |
| One, `--disk-size 1GiB --seed 9` | 31a24b3 | 18 | 143,170; 65,894; 63,682; 32,688 | 181 | 116,629; 0 | 0 |

No run had an undecided version, and `fsck` was clean after each. In the second, 15 writes through the mount were
not verified. Verified benchmarks ran beside all but the first, without a mismatch, and with errors only on full
disks. Their longest write on separate machines took 14 s, in runs whose partitions left some clients without a
majority for 12 s.

At 20e908e, four nodes were upgraded one by one from 0.1.0 under load, with benchmarks of both releases. The
28,815 recorded operations had no violation.

**Limit.** A power loss of these virtual machines drops unsynced buffered writes, but keeps `O_DIRECT` writes and
tears no block, so it does not test the flush of the log and of small pieces. We therefore gave each node an ext4
file system on a loop device, and counted the flushes that completed during each of 300 sequential writes.

| Write size | 100 B | 4 KiB | 40 KB | 900 KB | 3 MiB |
|---|---|---|---|---|---|
| Fewest flushes, io_uring with `RWF_DSYNC` | 4 | 4 | 6 | 6 | 12 |
| Fewest flushes, io_uring refused | 5 | 5 | 7 | 9 | 23 |

At least two disks had two flushes in every write, against 6 per second when idle. Without io_uring, strace showed an
`fdatasync` directly after each of 3,719 `pwritev` calls. `test_disk_flushes.py` repeats the count for io_uring.
Only the simulator tears blocks.

## An independent check at a5ea885

The separate machines were as above. Their 22 faults were 9 power losses (5 of all servers), 6 partitions (two-way,
one-way, one link, and a client with a minority), 3 pauses, 2 slow disks, a lossy link and a replaced machine. The
runs on one machine ran several at a time, and the last three had only the stated cores for all of their processes.

| Run | Faults | Operations: Rust, Python, mount, HTTP | Unknown writes | Reads verified; not verified | Violations |
|---|---|---|---|---|---|
| Separate machines, 8 min | 22 | 222,384; 107,825; 36,978; 75,769 | 676 | 157,534; 0 | 0 |
| Upgrade from a0bf843 | 11 | 144,822; 64,153; 58,836; 49,622 | 165 | 119,109; 0 | 0, at first 26 |
| `--nodes 5 --seed 102` | 17 | 148,653; 62,886; 33,902; 36,579 | 300 | 101,620; 0 | 0, at first 1 |
| `--nodes 4 --disk-size 1GiB --seed 103` | 19 | 227,352; 98,204; 54,940; 60,717 | 348 | 159,833; 0 | 0 |
| `--seed 104` | 16 | 106,137; 45,906; 21,516; 28,279 | 257 | 72,237; 0 | 0, at first 1 |
| Cut-offs, seed 101 | 24 | 132,627; 58,358; 36,047; 21,600 | 359 | 86,222; 0 | 0, at first 1 |
| Cut-offs, seed 105, 1 core | 15 | 24,280; 9,999; 2,913; 6,271 | 1,002 | 12,324; 57 | 0, at first 1 |
| Cut-offs of up to 40 s, seed 106, 2 cores | 12 | 79,245; 36,239; 12,117; 16,407 | 492 | 45,552; 0 | 0 |
| Cut-offs and cut links, 5 nodes, seed 107, 1 core | 16 | 25,862; 11,429; 5,050; 7,020 | 2,457 | 11,889; 294 | 0 |

Seed 107 and the first run of seed 105 each had two undecided versions. `fsck` was clean after each run without a
violation. The benchmarks had no mismatch, and errors only on full disks. The simulator passed 3,000 seeds from 9,100,000.

**The single violations were a defect of the recorder.** A read through the mount got `ENOENT` for a file that existed,
each time after the mount was paused for longer than the lease timeout. The recorder copied the range into an unlinked
file, which the cluster had deleted meanwhile, and attributed the error to the source. With 100 times the weight for copies
and ten times as many pauses, a run had 4 violations, and every such error came from a call on that target. With a target
that keeps its path, it had none, and the recorder still found 7 wrong reads through a mount of a0bf843.

**The upgrade's violations were those of the old mount,** whose `copy_file_range` stops at a cached size. A run that
marked the copies had 53 violations, and none after we removed the old mounts' 1,997 copies from its history. In the listed
run, old mounts made no copies. In both mixed states, each of the three nodes was killed and one was wiped, so that each
release caught up from the other. Benchmarks of both releases ran throughout; their longest write took 309 ms.

**Not explained.** An earlier run on an overloaded machine had aborted about 30 s into a cut-off of the root leader, which
matches the timeout of the runner's write probe. It did not recur in 34 such cut-offs of up to 37 s, 16 of them on one
or two cores.

## Repetition at a22d4b0

No violation in 876,864 operations on separate machines (22 faults, 9 of them power losses), in 364,214 on one
machine, or in 500 simulation seeds. Twelve reads could not be verified.

The recorder's change in 45c7273 was checked separately: after a pause beyond the lease timeout, the unlinked
target gave `ENOENT` in 3 of 3 trials, while the source was correct. Those violations had also exposed a promise
that was too broad, since the manual kept an unlinked file usable without that limit.

## An independent check at 322eb39

The separate machines were as above. The 26 faults of their first run were 11 power losses (5 of all servers), 3 kills
(1 of all), 4 pauses, 7 partitions and a lossy link. The second repeated the last three faults after another power loss.

| Run | Faults | Operations: Rust, Python, mount, HTTP | Unknown writes | Reads verified | Violations |
|---|---|---|---|---|---|
| Separate machines, 13 min | 26 | 401,489; 224,374; 101,233; 174,179 | 1,336 | 320,334 | 0 |
| Separate machines, 2 min | 4 | 56,676; 32,101; 17,029; 25,417 | 215 | 46,684 | 0 |
| `--seed 311` | 16 | 117,605; 49,058; 21,774; 30,137 | 382 | 76,179 | 0 |
| `--nodes 5 --seed 312` | 17 | 131,593; 53,943; 24,440; 36,231 | 353 | 86,239 | 0 |
| `--nodes 4 --disk-size 1GiB --seed 313` | 19 | 163,785; 71,599; 36,781; 48,786 | 277 | 113,862 | 0 |
| Cut-offs, pauses and kills of all nodes, seed 314 | 15 | 69,678; 27,358; 8,899; 14,354 | 269 | 40,657 | 0 |

Every read and write was verified, no version was undecided, and `fsck` was clean. The benchmarks had no mismatch, and
errors only on full disks. Their longest write on separate machines took 13.7 s, in a run with outages of up to 12 s. The
simulator passed 2,000 seeds from 9,300,000, and all 17 planted bugs of the interfaces were detected. At fff14da, seeds 300
to 303 had no violation in 591,780 operations.

**A planted bug was at first not detected:** a mount that sends no precondition with a namespace change. The recorder
called only after the directory had moved, when the kernel's permission check already fails with `ESTALE`. Its calls now
race with the move.

**A copy may fail with `EPERM` during an outage,** because the mount denies the fanotify event when it cannot fetch the
size. The recorder accepts that error for copies, and for no other call.

**`status` understated a partition.** While one node heard no other node for 10 s, but still answered clients, the
status named only one of its Raft groups as behind. A follower compares itself with the last commit index that it has received.

**Not explained.** After the first run's last power loss, the command that waits for a healthy status and then stops the
recorders took three minutes longer than expected, and it kept no output. The nodes' logs show that recovery ended within
3 s of the restart, and the clients were served throughout. The second run logged the status twice a second, and it was
healthy within 3 s of each restart. We cannot tell whether the first command started late or the status stayed degraded.

## Repetition at 9b53d99

The separate machines were as above. Their faults were 9 power losses (4 of all servers), 3 kills (1 of all), 3 pauses and
6 partitions (3 one-way).

| Run | Faults | Operations: Rust, Python, mount, HTTP | Unknown writes | Reads verified; not verified | Violations |
|---|---|---|---|---|---|
| Separate machines, 6 min | 21 | 213,357; 99,205; 35,777; 72,270 | 824 | 148,759; 2 | 0 |
| `--seed 411` | 16 | 151,367; 61,321; 29,395; 38,462 | 365 | 99,184; 0 | 0 |
| `--nodes 5 --seed 412` | 17 | 128,394; 53,200; 26,115; 28,353 | 374 | 81,471; 0 | 1 |

No version was undecided, and `fsck` was clean after the first two runs; the third ended before it. The benchmarks had no
error or mismatch, and their longest write on separate machines took 6.2 s. The simulator passed 500 seeds from 9,500,000.

**The violation was an unexpected error code: `EPERM` from a `pread` whose mount was killed.** To deliver a fanotify event,
the kernel opens the file through the mount, and it denies the read if that open fails. With four readers in a loop, at least
one got `EPERM` in 22 of 40 trials with SIGKILL, and in 19 of 40 with SIGTERM. In 40 more, we paused the mount and read its
kernel stacks before the kill: `EPERM` occurred in all 21 trials with a listener in a FUSE request, and in none of the other
19. No read failed before the signal or returned wrong bytes. At this commit, neither the manual nor the recorder expects that error.

**`status` now names a node that receives nothing from its peers,** within 1.3 s in all six partitions. Four machines polled it
about once per second. It was healthy within 4 s of the end of every fault, and the final wait took 2.6 s, so the delay of three
minutes did not recur. A leadership transfer can show as a problem: 1 of one machine's 137 polls between faults was degraded,
and named the previous leader.

## The recorder's handling of `EPERM` at b877145

After a read fails with `EPERM`, the recorder now calls `fsync`, and records that call's error if it has one. Without
`--batch-writes`, which the runner never passes, `fsync` has nothing to commit and succeeds on a running mount. The product is
unchanged since 9b53d99. The following checks were made independently of the change.

- **A second violation, in `test_interfaces.py`, also coincided with a kill,** the one that ends the recording. The mount's last
  successful call ended 5.5 ms before the `EPERM`, and its first `ENOTCONN` came 1.7 ms after it.
- **The mount cannot choose the error.** In the source of Linux 6.12, `fanotify_read` itself denies an event whose file it cannot
  open. The later `FAN_DENY_ERRNO` applies only to responses, and a killed process sends none.
- **A running mount's `EPERM` is still a violation.** A planted bug denied every 100th read, in runs that killed the mounts only
  at the end. With the old and with the new recorder, 14 denials gave 14 violations.
- **An exiting mount's `EPERM` is recorded as unavailable.** Six readers used the recorder's functions during 400 exits by SIGKILL
  and 100 by SIGTERM. All 3,000 failed reads were classified as unavailable, including the 488 with `EPERM`.

| Run | Faults; mount kills | Operations: Rust, Python, mount, HTTP | Unknown writes | Reads verified | Violations |
|---|---|---|---|---|---|
| `--nodes 5 --seed 412` | 17; 6 | 124,241; 51,066; 23,677; 35,922 | 318 | 82,176 | 0 |
| `--seed 521` | 16; 6 | 88,758; 35,334; 14,243; 23,625 | 292 | 55,739 | 0 |
| `--seed 522 --service-fault-interval 5s` | 16; 42 | 100,116; 40,194; 13,413; 17,703 | 537 | 58,784 | 0 |

Each ran once. Every read and write was verified, no version was undecided, and the benchmarks had no error. The seed does not
select the times of the mounts' kills, so seed 412 did not replay the earlier race.

## Denied copies

b27d676 accepted every `EPERM` of a copy, because that is how fanotify reports a mount without a majority. That
loosened the test: a run in which all 43 copies were denied had no violation. A running mount's denial now counts as a
violation unless it took half the operation timeout, and 2 of 2 injected denials were found. Seven real ones took 0.50 to
0.72 s. Confirming the outage with a seek would be flaky, since it succeeded after three of them.

## A corruption that missed its copy

`a_corrupt_copy_does_not_count_as_absent` timed out once in CI, and in 10 of 3,000 runs with 48 at a time. The suspicion was that the
change had completed without the piece. Instead, every node had a valid copy: repair had overlapped with the upload, the node had
written two records, and the test corrupted only the superseded one (13 of 13 examined failures). It now corrupts every record, and
passed 9,000 runs. Its timeout is unchanged.

An independent check confirmed the cause in 781 of 785 failures. The other four match a repair between the two corruptions, which the
test now prevents by pausing a node. The old and the new test detect the same planted bugs. The check also found:

| Finding | Action |
|---|---|
| A repair response that is delayed by 400 ms restores the copy | See below |
| No test detected a corrupt count that is lost between pages of a listing, or a corrupt copy that verifies as valid | Added a case with ten pieces, and an assertion |
| `a_dead_member_is_replaced_without_its_help` passed in 15 of 200 runs under load after repair had already made its copies | Unchanged |
| `start_with_live_pieces` also counts the queries of repair, so a 2 s pause of one node can fail its test | Unchanged: 0 failures in 2,000 runs under load |

A second check found the revised test stricter on three planted bugs, but failing in 3 of 1,500 runs. All fixtures had one cluster ID, so
another test's node could take a stopped node's port and supply the piece. With 1,000 ports, 27 of 500 runs failed in a shared network
namespace and none in separate ones. Each fixture now has a random cluster ID.

That was not the whole cause: 14 of 3,000 runs still failed. The revised test had restarted two nodes to end any delayed repair. The
duplicate record then made the cleaner move a copy that it had read before the corruption (a node had written 12 KiB without a put). The
test now lets repair finish before the other two uploads, so that no duplicate arises. Both cases passed 6,000 runs, 40 at a time.

## An independent check at 1e9ec25

The separate machines were as above, with `scripts/check-machines`. Their faults were 8 power losses (3 of all servers), 6 partitions
(2 one-way, 2 of a client with a minority), 2 pauses and a kill. The other runs used `piecelog-faults run --interfaces python,mount,http`
on tmpfs. Each ran once.

| Run | Faults; mount kills | Operations: Rust, Python, mount, HTTP | Unknown writes | Reads verified | Violations |
|---|---|---|---|---|---|
| Separate machines, 5 min | 17; 11 | 172,148; 92,085; 38,460; 66,167 | 480 | 131,353 | 0 |
| `--seed 631` | 16; 3 | 179,672; 74,109; 48,332; 52,438 | 199 | 129,224 | 0 |
| `--nodes 5 --seed 632` | 17; 4 | 155,851; 63,719; 33,796; 41,046 | 240 | 104,577 | 0 |
| `--seed 633 --service-fault-interval 5s` | 16; 32 | 125,284; 51,748; 20,074; 21,917 | 558 | 76,862 | 0 |

Every read and write was verified, no version was undecided, and `fsck` was clean. The benchmarks, on one machine only, had no error.

**The histories do not cover most of the mount's new promises.** The recorder ends mounts only with SIGKILL, so they say nothing about
completing calls or emptying the cache on SIGTERM. It also never uses `io_submit`, io_uring, `RWF_APPEND`, setuid files, `--batch-writes` or
`--allow-split-calls`. The earlier list of promises without a history still applies.

`scripts/run_planted_bugs.py --bug NAME` still detects `mount-read-spans-versions`, `mount-sendfile-uses-the-cache` and
`mount-splice-uses-the-cache`. A second run of each, with seeds 641 to 643, had 114, 34 and 7 violations. All listed ones named a mount's call.

The test of corrupt copies is stricter than at 4794568 on three planted bugs. The table counts failed runs, with up to 16 at a time.

| Planted bug | At 4794568 | Now, 2 pieces | Now, 10 pieces |
|---|---|---|---|
| None | 0 of 20 | 0 of 1,000 | 0 of 1,000 |
| `copy_pieces` counts a corrupt copy as missing | 20 of 20 | 20 of 20 | 20 of 20 |
| `replace_from_source` replaces nothing | 20 of 20 | 20 of 20 | 20 of 20 |
| `compare_page` drops `corrupt_count` between pages | 0 of 20 | 0 of 20 | 20 of 20 |

## An independent check of format version 2

**The recorded workload reached little of it.** The Rust clients wrote at most 8 KiB, unless other interfaces ran, so no piece was
coded and hardly any could be partly released. Each recorder now also writes up to 215 KB to 16 files of about 1 MiB, with the same pins, tags,
clones and restores. Four new counters show what a run has exercised. They are lower bounds, since a killed node loses its last counts.

The separate machines were 8 servers of 2 cores, three of them with the log role, 2 clients of 4 cores with all four interfaces, and a
time server. Each client also ran the forecast benchmark at 600 writes/s; in the second run, one wrote 16 B to 4 KiB. Both runs had full disks on
all servers with a power loss meanwhile, clients on both sides of a partition, and two storage nodes that lost their disks together. Each row ran once.

| Run | Product | Operations | Reads verified | GB of shards; released; reused; trimmed | Violations |
|---|---|---|---|---|---|
| Machines: 16 power losses, 9 of all servers | a79fb68 | 190,073 | 64,167 | 17.6; 10.1; 38.9; 20.5 | 0 |
| Machines: 13 power losses, 8 of all; a wiped log node; debug build | 7841061 | 167,327 | 57,568 | 6.9; 3.7; 13.5; 11.3 | 0 |
| `--nodes 7 --disk-size 512MiB --seed 702` | a79fb68 | 87,641 | 29,614 | 2.0; 0.9; 4.9; 3.4 | 0 |
| `--nodes 6 --seed 703`, four drains below six nodes | 517b8e2 | 55,699 | 19,161 | 1.1; 0.6; 4.7; 4.3 | 0 |
| `--nodes 11 --log-nodes 3 --disk-size 512MiB --seed 701` | 7841061 | 160,182 | 55,543 | 1.6; 0.6; 3.0; 2.0 | 0 |
| `scripts/test-upgrade` from df28858, with recorders of both releases | a6f8621 | 38,280 | 14,146 | not sampled | 0 |
| Three runs that add nodes under load, with 9 kills each, 2 of all nodes: 118 replaced members, 1 split | a6f8621 | 99,067 | 33,929 | not sampled | 0 |

Every read and write was verified, and `fsck` was clean. The benchmarks had no mismatch. Their listed errors were full disks and, in the first
row, one expired version on each client, whose partition had outlasted its lease.

The checker accepts a failed read during the run, which is how a wrongly released chunk would show. We therefore examined the failed reads on the
machines. None was `Corruption`, none had more than one holder that lacked the piece, and those of Rust and Python were all within 6 s of a fault.
None of these failed while the two nodes were lost.

| Finding | Result |
|---|---|
| After two power losses within 4 s, one read took 34 s while other clients were served. A connection that has answered a keepalive counted as idle for 30 s although a call was pending, and only a sent frame reveals a reboot. We inferred that cause, and reproduced it in simulation | It sends a keepalive within 4 s. The test's call fails within 20 s, and took 44 s before |
| Eleven tests of the store had been limited to segments. On volumes, the test of a full disk failed: a burst took 99.7% of it, including the logs' reserve | Admission counts padding. Four of the tests now run on both formats. That of slow reads has a new counterpart for volumes |
| No test has an unreadable block in a volume. In a trial with 600 positions, the store recovered from all if a write heals the block. If it does not, a piece later reads as corrupt, presumably because the block is reused | Unchanged |
| The Python recorder wrote the name of a new exception, so no history with Python could be parsed. The first row was checked after replacing that name | Fixed |
| Five lost backups in a first upgrade run, all before `piecelog upgrade`, which enables them | The workload waits for format version 2 |
| Four of about 300 coded seeds never balanced, with one node at 100% to 120%. We first blamed the planner, but each such node had two disks, and the check divided by the capacity of one | Fixed in the check. 250 coded seeds from 9,710,000 then passed |
| `an_idle_store_returns_its_garbage` got larger pieces. With its earlier ones, of up to 20 KB, padding makes it fail at 1.32 times the piece bytes | Unchanged |
| During an ordinary repair, `status` says that each node waits for the dead one, and suggests declaring it lost | Unchanged |

**Stalls,** on the same machines at a79fb68, with 1,000 forecast writes/s. Without a fault, the longest write of a second was 13 to 37 ms. Each fault
lasted 5 s and ran twice, and the figures include the node's return.

| Storage node | Longest write |
|---|---|
| Killed | 38 and 59 ms |
| Paused | 72 and 24 ms |
| Cut off | 37 and 43 ms |
| Lost, with 811 MiB in 22,145 pieces | 45 ms at the loss, but 233 ms in the second in which its replacement began |

Redundancy was full 25 s after that loss, of which 15 s were the replacement timeout. During the repair, the p99 per second was 187 ms at first, and
then 18 to 46 ms, against about 15 ms before.

## The same check after the last fixes

The machines repeated the schedule with 13 power losses, on release builds, at 19d2b94 and then at ba93a91, which changes only when uploads are
steered. Each run was made once per commit.

| Run | Operations at 19d2b94; at ba93a91 | Reads verified | Violations |
|---|---|---|---|
| Machines | 132,614; 139,734 | 44,344; 47,947 | 0 |
| `--nodes 11 --log-nodes 3 --disk-size 512MiB --rate 300 --write-size 16..215KB --file-size 24MiB --seed 704` | 313,047; 325,547 | 109,967; 115,078 | 0 |
| `scripts/test-upgrade` from df28858 | 60,190; 60,979 | 22,388; 22,601 | 0 |
| Nodes added under load, with 9 kills | 47,245; 50,591 | 16,430; 17,461 | 0 |

`fsck` was clean. On the machines at ba93a91, the checker left 4 reads unverified, which it does when it would have to consider too many unknown
outcomes together. The benchmarks had no mismatch. They had errors only in the second row, 5,967 and 6,027, and the listed ones were full disks.

| Simulation | Seeds | Failures |
|---|---|---|
| Before the last fixes | 20,233 | 150, all timeouts or errors of an episode: 109 `FullClusterGrowth`, 24 `IncompletePieces`, 17 `EvacuationToFullDisks` |
| ba93a91, `--coded`, from seed 100,000 | 20,160 | 0 |
| ba93a91, without `--coded`, from seed 200,000 | 2,400 | 2 timeouts in `OverwritesFillDisks` |

**Seeds 200494 and 201338 are unexplained.** Both fail before the episode fills the disks, while it waits for each store to use at most 4 MiB.
One store still used 5.34 MB for 2.23 MB in 516 pieces, and the other 4.26 MB for 1.27 MB in 463 pieces. Padding may account for much of that, but we
have not excluded garbage that is never reclaimed. The earlier run had no failure of this kind.

A later run of `promises_hold_when_disks_fail` found a violation of P3: a client listed version 19, and its next stale
read returned 17. Listing versions, listing tags and removing a tag did not record the versions that they returned,
also in df28858. All three now do. The check on VMs was not repeated after this fix.

## An independent check at 216dbbd

A load and checker that were written without the project's own ran on real processes on one machine. Loss of unsynced writes,
full or hung disks, `node recover`, mounts and gateways were not covered. The later fixes to the mount, the gateway and the
verification of Raft files had no such check.

| Run | Calls | Faults | Violations |
|---|---|---|---|
| 11 nodes, coded | 423,581 | 31 | 0 |
| 9 nodes, coded | 304,138 | 38 | 0 |
| 7 nodes, coded, replacement timeout 4 s | 303,385 | 19 | 0 |
| Three rolling upgrades from b3dce38 | 313,792 | 17 | 28, all of them known stale reads by clients of b3dce38 |

## An independent check at b0e8818

Independent loads and checkers ran on real processes on one overloaded machine, without mounts or gateways. All runs but the last had coded
groups. A power loss discarded the unflushed writes of a loop device. No data was lost, and no answer was wrong.

| Run | Calls | Faults | Violations |
|---|---|---|---|
| 11 nodes | 224,624 | 26 | 1: a backup was removed after 2.05 s, against the checker's 2 s |
| 9, 10 and 9 nodes, replacement timeout 3 to 4 s | 546,574 | 39, and 7 episodes of overlapping ones | 0 |
| 6 and 7 nodes, power losses | 330,600 | 173 disk power losses | 0 |
| Two rolling upgrades from b3dce38 | 212,419 | 31 | 0 |
| 3 nodes, outages beyond the lease timeout | 117,120 | 5 | 0 |

The checks covered P1 to P5 and most promises of the core and of versions, but not C22, C32, C34, C36, C38, C43, C46 to C49, V32 or V33.

## The second checker

`crates/faults/tests/promises` once accepted any `EIO` within 10 s of a lost buffer, and later also within 10 s of a blocked call. Every such window was either too short for an outage or hid errors.
The rule now has no time: the descriptor had an uncommitted write at the fault, and no call that began after the fault has succeeded. That showed that a revoked buffer gives `ESTALE`, which the manual had not said.

Its first runs with quotas found two faults that the simulator's tests had missed: a grant that replaced an allowance in use, which let appends exceed the limit, and
[appends that timed out](../bugs/client/appends-time-out-near-a-quota.md). Both need concurrent writers without pauses, close to a small limit.

It does not cover revoked locks, `node recover`, the gateway, tokens, full disks or corrupted bytes, which have other tests.
