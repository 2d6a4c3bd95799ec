# Scaling to 12,000 clients

Runs 1 to 9 had 3 log, 20 storage and 80 client VMs, as `journal/measurements/earlier-large-clusters.md` describes them.
Every figure is from one run. Runs 1 to 3, the throughput
series, the dense file and the 300 and 1,000 nodes used a build from just before "Relay commits
through storage nodes in large clusters". The change column gives the later builds.

| Run | Change | Load | Result |
|---|---|---|---|
| 1 | | A tenth of the target, 23 nodes | p50 13 ms, p99 32 ms |
| 2 | | 12,000 clients, 50,000 1 KB writes/s, 33 nodes, leader killed | 30 s to start; collapse, with timeouts |
| 3 | | 1,600 clients commit in a closed loop | 33,000/s, p50 46 ms |
| 4 | relays, slower seed fallback | as 3, 83 nodes | 107,000/s, p50 13 ms, for the 8 s before run 5 disturbed it |
| 5 | | 12,000 clients, 8,000 1 KB writes/s, 83 nodes, leader paused | 3,900/s, 376 errors |
| 6 | | as 1, 83 nodes, two faults | p50 23 ms, p99 101 ms, longest 1.2 s |
| 7 | P-256 | as 5 | 18 s to start; 6,400/s, no error, p50 15 s |
| 8 | | as 5, at 1,500 writes/s | 16 s to start; no error, longest 535 ms |
| 9 | | as 1 for 300 s, two faults | p50 13 ms, p99 35 ms, longest 700 ms |

## The leader's packet rate

In run 3 the leader's process used one core of eight, but its machine's single-threaded tunnel was
saturated at about 70,000 packets a second. A commit from an idle client takes about three packets,
so 20,000 commits/s would leave no room to work off the backlog of a failover.

Relaying through all 190 storage nodes would batch nothing, since each would see 100 commits a
second. Hence 32 relays per group, and a window instead of a timer: requests accumulate while two
batches are unanswered. There is no batch message. The frames are queued together, so the leader's
code is unchanged.

Relays are not free. Run 6 has 10 ms more median latency than run 1. About half is the round trip;
four processes per machine probably explain the rest, but we did not separate the two. The threshold
of 64 nodes is a guess at where clients become numerous. The leader's connection count would be the
better signal.

## Handshakes

A handshake cost a node about 2 ms of CPU. We first blamed page faults in fresh VMs. A profile showed
P-384 arithmetic: that is rcgen's default curve, which we had assumed to be P-256.

Three mechanisms multiplied the handshakes, each as a reaction to slowness:

- A starting client asked one more seed every 50 ms, so in run 1 a storage node had about one
  connection per client. The delays now grow.
- A client that suspected its preferred groups moved through all others, and held over 30
  connections in run 5. It now has three reserve groups.
- A call that has taken 3 s leaves the relays. In runs 5 and 7, all 12,000 clients therefore ended
  up connected to the leader. A call now tries four relays first.

The pool also closed idle connections beyond 32 at once, which would have cost a scan of 190 nodes a
handshake for most fetches. We changed that before measuring.

Run 7 still spends a minute in overload. 8,000 writes/s is near the capacity of 20 such machines, and
each also has to accept about 5,000 connections when the load starts.

## False alarms and open points

The runs with 10 and 20 storage machines reported 1 and 22 stale results. Those that we read exceeded
the allowed clock skew of 100 ms by at most 1.3 ms. We then measured the clocks: they spanned 138 ms.
All later runs set the clocks first, stayed within 15 ms, kept the 100 ms limit and reported nothing.
The two runs were not repeated.

1,000 node processes on 100 machines formed a cluster within 15 s, but idle tunnels took half of each
one-core machine, and a benchmark did not finish in the time allowed. We did not find out why.

In run 9, disk usage was still growing after 300 s. The files started sparse and each reader pinned
a version for 100 s, which may explain it, but the run does not show that. The median latency also
stayed twice as high after the leader was paused.

## Rehearsals

These builds used relays from 16 nodes on. The files were prefilled, and each run had a power loss of a
storage machine and a partition of one log leader. None had an error or a mismatch.

| Run | Change | Size | p50, p99 in ms | Floor p99 | Leader stall |
|---|---|---|---|---|---|
| 10 | probes stay frequent after a relay change | a tenth, 330 s | 20, 53 | 18 | 578 and 745 ms |
| 11 | earlier space compaction, gradual handshakes, 3-core storage | a quarter, 240 s | 19, 45 | 27 | 689 ms |
| 12 | the executor, direct WAL writes, X25519 | a tenth, 70 s | 19, 49 | | 558 ms |

**A deadlock.** Run 10 had an election without a fault, and the old leader never took the group back.
Its log had no message, but its WAL grew. `Driver::publish_status` borrowed a watch channel in a struct
literal and borrowed it again in a later field; with the applier waiting to write in between, both
stopped. The single-threaded simulator cannot show this.

**Disks.** Run 10 filled 138 of 150 GB with an empty compaction backlog: cold blocks crept toward 2.5
times their visible bytes while the budget was unused. `../decisions/compaction.md` has the new ranking. The other
half of the growth is each reader's pin, so usage is a sawtooth with the period of a scan. The full run
therefore got 12 GiB per node instead of 7, and scans short enough for three periods.

**Three writes of 1.2 to 1.9 s** in runs 10 and 12 began 5 to 10 s into a partition. With fewer than 32
storage nodes, log nodes are relays too, and the delays fit a change to the cut-off one.

**Wrong guesses.** We suspected BBR's pacing for the higher median after a failover; the pacing rates
were gigabits. A group with two members just waits for the slower follower. Allowing 2, 4 or 64 open
relay batches and 2, 4 or 16 uncommitted entries gave medians of 15 to 20 ms, and the default gave 15
and 18 in the same series, so nothing changed. A repetition of the throughput series failed because our
script stopped each cluster before its records were collected.

## The full-size run

`journal/measurements/earlier-performance.md` has the method and results. It took 580 core-hours, 225 of them for the start of
the VMs. Before it, set the clocks (they were up to 100 ms apart, and drifted by -23 to 10 ms) and measure
the floor while nothing else runs. Each client stored its record with `piecelog put`, and `bench merge`
needed 7.5 minutes for the 1.6 GB on one log machine.

- **The stall at 343 s** had no fault, but coincided with the release of the hot file's pin. Every
  commit pruned at least one block for the released pin. `index_benchmark --file-size 50GB --skew 5
  --commit-count 4000000 --retention-seconds 30 --image-interval 80` shows 29, 33 and 33 µs per commit
  after a release, instead of 2. With that work left to clock commands, alternating runs gave 3.4, 3.7
  and 6.7 µs (busy machine).
- **Single writes of 2.2 s** in the first 210 s came mostly from one client machine. A hedge waited up
  to 2 s for handshakes, also with nodes that had never been reachable. It now waits only for a first
  connection. The cause is inferred from the duration and from the links that were missing.
- **The leader stall of 2.3 s.** The hot file's commits stopped at second 448.3, but the root heard from
  the old leader until about 449.5, and the election followed 0.5 s later. The partition evidently
  reached the machines at different times, and a leader that still has a quorum is not replaced. The
  32,000 waiting commits then took 0.8 s. With the same clients and hot-file rate on 3 log, 64 storage
  and 101 client machines, the longest write took 694 ms. We had planned three faults for that run, but
  started the schedule late, so only one fell within the load.
- **The 1.4 s when the leader returned** affected 892 writes, about the share of one relay. Its link to
  the returned node was probably still down; a relay that answers probes is kept for 3 s.
- The nodes needed at most 7,073 descriptors and 1.0 GB each.
