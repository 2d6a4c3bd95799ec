# Scaling to 12,000 clients

`docs/scale.md` describes the machines. Every figure is from one run. Runs 1 to 3, the throughput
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
  connections in run 5. It now has three reserve groups. **This came after run 9, and has only a unit
  test.**
- A call that has taken 3 s leaves the relays. In runs 5 and 7, all 12,000 clients therefore ended
  up connected to the leader. This remains.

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

## The full-size run

It was not run: it can be paid for only once, and run 6 missed the latency targets. The runs above
used about 150 core-hours. Before it, repeat runs 6 and 7 on the current build, and run 9 for long
enough to see flat disk usage. Then:

1. Start 6 log machines with 8 cores, 190 storage machines with 2, and 800 clients with 1. That is
   20 core-hours a minute, including about 11 minutes of start-up.
2. Create the configurations with `piecelog init --retention 30s`, one `--node` per machine, and start
   the nodes with a limit of 20,000 descriptors.
3. Synchronize the client clocks, and measure the latency floor.
4. Run the tenth-size command with `--rate 50000 --clients 12000 --file-size 50GB --warmup 60s
   --duration 600s --machine-count 800`. The copies exceed the disks' capacity after 270 s.
5. Have each client `piecelog put` its record, and run `bench merge` on a log machine.
   `scripts/plot_benchmark.py` plots the result.

After the measurement, every writer process opens a new client and reads from many storage nodes.
In run 6 that saturated the storage machines for 15 s.
