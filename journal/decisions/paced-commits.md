# Paced commits

## Problem

The three log nodes spent 330 µs per write at 4,100 writes/s, and 382 µs at 15,000. Their counters showed 3.9 Raft
messages per commit: with clients that cannot batch and a fast disk, nearly every commit was an entry of its own. An entry
costs four messages, three durable writes and about ten thread wakeups, and its messages and records were CBOR with field names.

## Options

| Option | Result |
|---|---|
| One entry in flight, so that the round trip forms the batch | Not built. In memory a round takes 0.2 ms, which gathers one commit at 5,000/s per node |
| Delay entries above some commit rate | Rejected. One sequential writer reaches 1,600/s, and eight reach 9,000/s; a delay divides their rate |
| Delay only the commits of clients with fewer than 50 requests/s, and only while several are in progress | **Kept.** Beyond a burst of four requests, it lengthens no client's cycle by more than a tenth |
| Send to one follower at once, and to the other with the next message to it | Not built. It would save about 40% of a round, but a slow follower would then delay commits |

All drivers, the writer of the log and the connections between log nodes run on one event loop. Its FIFO order combines the
messages and records of all groups, so no further batching code was needed. That loop also applies cheap commands for up to
200 µs per round, because waking the applier cost more than they do. Results return with one task per request loop.

## Measurements

`piecelog bench forecast` with 3,000 clients in 12 processes, 3 log and 12 storage nodes on tmpfs, TLS, on one 32-core AMD EPYC VM.
**These are single runs**, and some had other hosts' noise. The cells are the CPU time of all log nodes per write, in µs.

| | 40 KB at 15,000/s | 16 B to 4 KiB at 30,000/s | At 60,000/s | At 100,000/s |
|---|---|---|---|---|
| Event loops only | 382 | | 154 | |
| Consensus loop, short forms, an entry per 1 ms | 257 | 130 | | |
| Per 2 ms; direct writes complete on their loop | 202, 212 | 107 | 89 | 86 to 96 |

The changes within each row were not measured separately. With an entry per 1 ms, `bench commit` made 364,000 commits/s
(before: 365,000), eight sequential writers 9,100 (7,800), and one took 0.58 ms (0.72).

The goal was 100 µs at 15,000/s. The wrong guess was a round of 185 µs, from 22 µs per message. On this VM a round cost about 800 µs,
because its eight wakeups of idle cores and its cold caches are several times dearer. Receiving a request and sending its
response alone cost 50 to 80 µs, three fifths of it in the kernel, and no function of the log has more than 2% of the profile.

At 100,000 small writes/s, p50 was 4 ms and p99 13 to 39 ms; at 60,000/s, p99 was 6.7 ms. A build that logged every poll, lock wait and
log write above 4 ms found no single cause. Most lasted 4 to 5 ms and occurred on all threads, with over 20 cores busy, which suggests preemption.

## A silent leader

Followers waited 450 to 550 ms, and clients ask another member every 120 ms, which adds up to 480 or 600 ms for a write.
Lowering the election timeout would also have limited the round trip and the disk latency with which an election can succeed.
Heartbeats arrive every 50 ms whatever the round trip, so only the followers' wait for a known leader is shorter now: 250 ms.
Followers could also hold requests during an election. That was rejected, because a call that times out meanwhile would have an unknown outcome.

In the simulator, the longest write was then 490 ms in half of six seeds, because the second voter noticed the timeout only at its
next tick. It now checks when the candidate asks, which gave 366 to 373 ms for a paused leader and for 400 ms of added latency, and 218 to
380 ms for a killed one. With 100 ms added in each direction, no election starts early and a write takes two slow round trips, 468 ms.
Up to the filter's limit of 150 ms, it must therefore exceed 500 ms. Real processes under load were not measured.
