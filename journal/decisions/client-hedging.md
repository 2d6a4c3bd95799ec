# Hedging and replica choice in the client

## Problem

A paused storage node gives no error, yet may cost a read at most 100 ms. After a barrier every node
is slow, and repeating requests would double the load.

## Decisions

- **A hedge that wins is refunded.** With a plain 5% budget, a client that reads once a second earns
  one hedge in 20 s, but meets a paused node again every 5 s. Under general overload the original
  has a head start and wins, so the budget still runs out when it should.
- **A retried upload keeps its piece ID within a group.** With a new ID per attempt, a 60 s outage of
  two members would leave about 80 orphans per write on the third.
- **A snapshot caches the extents of a block on its second small read**, which removes the round trip
  to the log. Caching on the first read would resolve a whole fragmented block for every scattered
  4 KiB read. Its gain was not measured separately.

## A failure

The first version avoided a node for 5 s as soon as one fetch was late, and otherwise chose replicas
at random. Reading 256 MiB then took anything from 148 to 467 ms. Allocation was the first suspect,
but raising glibc's trim and mmap thresholds left the spread (150-301 ms against 182-417 ms). The
slow runs had about the rate of one connection, which pointed to two of three nodes being avoided.

Now a node is avoided only after it loses against a hedge, any timely response clears that, and a
fetch goes to the holder with the fewest pending bytes. The three changes were measured together, in
four alternating rounds on a shared machine:

| Milliseconds per 256 MiB | Before | After |
|---|---|---|
| Asynchronous client | 151-233 | 148-209 |
| Blocking client | 179-436 | 156-260 |

## Overload fed itself

At full size, a stall raised the writers' traffic from 85 to 189 MB/s each (`../measurements/where-the-time-goes.md`). Release
97b0e16 shows it on two shared cores too: at twice its peak, 15 nodes and 200 clients kept 17% of the rate and stored 4.46 bytes per
byte instead of 2.01 (one run of row `D6`). The code had four causes, which were not measured separately:

- The refund above assumes that all nodes are slow together. If half are, no coded group has a fast quorum, but half of the
  replicated ones do. Every upload then went out as shards, was hedged as three copies, won, and was refunded.
- Each of 12,000 clients could save 32 hedges, which are 8 s of its writes.
- One member that was silent for 200 ms, as an overloaded one is, changed the scheme to copies.
- Two `Overloaded` answers ended the attempt, and all six shards were sent again after 2 ms.

| Option | Verdict |
|---|---|
| Refund only a hedge that was itself fast | Not built: those in the first case are fast |
| Ask the target's nodes for their queue delay first | Not built: it adds a round trip and a message, and the first case passes it too |
| Less than one upload in flight, by pacing | Not built: one slow sample would delay a lone writer |
| A smallest window of 16 KiB instead of 80, and a queueing delay of 15 ms instead of 50 | No gain in one run of `D6`: 99.5% of the peak against 105%, and a read p99 of 45 ms against 42 |
| **No refunds, a budget that decays, and free repeats only where a new upload would go** | Chosen |

A free repeat needs a won hedge or an error as evidence, and later uploads then go to the same group directly. It therefore
duplicates only what was in flight. A client that writes four times a second can hedge at most 4 to 6% of its uploads.

A coded group with one failed member now keeps its scheme. Copies would put 2.4 times the bytes on the other five of six nodes, so a
failure at 70% of the disks' limit would be an overload. The price is that new data survives one further loss instead of two, like the
older data, and that the returning node rebuilds shards. With two unresponsive members of six, uploads beyond the budget wait 2 s once.

The first version sent only the refused request again. A seed of `overwrites-under-load` then made no progress for 61 s, probably because
one member was full and another answered `Overloaded`. Failed members are now asked again as well.

`tests/cluster/overload.rs` counts the bytes. On one machine with 32 cores, the clients share the saturated CPU with the nodes, and `D6` (12 s, one run
each) hardly differs: 101% of the peak before and 105% after, with a read p99 of 47 and 42 ms and 3% more stored bytes in both.

## A slow holder of a shard

One lost hedge avoided a node for 5 s. A suspected holder of a shard gets no request, so no timely response could clear that, and 24 to
51% of a scan was decoded. The time now starts at 40 ms and quadruples while the node stays slow. A paused node thus costs a reader
four more hedges. Probing with a duplicate request would avoid those, but needs a task that outlives the read.

## The client's CPU

In a profile of 250 clients in one process at 2,500 writes/s, a write took 405 µs: 175 in the kernel, 38 in TLS, 37 in Tokio, 53 in
copies and allocations, 12 in the client crate, 8 in coding and checksums, and 9 in the benchmark. The profile is flat and dominated by cache
misses. The 83 µs that the benchmark had in an earlier profile probably included its readers, whose cost does not grow with the rate.

Data shards are no longer copied out of their piece (about 7 µs), uploads have a short form (3 µs, and more on nodes), and only a
member that left a request unanswered is probed. The table has single runs of row `D1` on an idle machine, in µs per write.

| | Nodes, clients at 15,000/s | p99, ms | At 40,000/s offered, beyond the peak | Bytes stored per byte |
|---|---|---|---|---|
| Before | 1,118, 442 | 53 | 32,100/s sent | 1.76 |
| After | 1,014, 426 | 9.3 | 457, 217 | 1.77 |
| Inline writes up to 16 KiB: 21% fewer parts | 983, 398 | 9.5 | 475, 214 | 1.66, without the log |
| Shards from 32 KiB: 10% fewer parts | 990, 411 | 7.4 | 471, 220 | 1.88 |

Fewer messages were expected to be the largest gain. They saved 3 to 4%, which is within the noise, so both thresholds stay.

Pieces of 4 MiB after the first 64 of a write left `put` of 1.5 GiB at 0.60 to 0.65 s (0.59 to 0.68 before), and shortened its
read from 0.83 to 0.92 s to 0.68 to 0.75 s, in three alternating runs in memory.

## Other paths, and failures

Medians of three alternating runs of f56c26ea and 98ca5dd3, so they include the changes of nodes and transport. Nine nodes had their data
in memory, on an idle machine with 32 cores, and the builds had no LTO. The calls are those of `bindings/benchmarks`, in µs.

| Before, after | Rust, async | Rust, blocking | C | Python |
|---|---|---|---|---|
| Write 4 KiB | 750, 723 | 780, 712 | 751, 675 | 828, 729 |
| Write 40 KB | 1,473, 1,324 | 1,429, 1,348 | 1,425, 1,498 | 1,527, 1,384 |
| Read 40 KB | 696, 342 | 672, 324 | 666, 345 | 664, 330 |
| Write 64 MiB | 74,093, 59,180 | 50,957, 43,754 | 62,352, 51,902 | 58,810, 50,971 |
| Read 64 MiB | 50,454, 43,838 | 58,322, 37,983 | 58,745, 43,537 | 51,459, 45,050 |

Writes of 1 MiB from 32 clients made 3,279 and 3,386 a second, and three nodes with their clients on two cores 3,682 and 3,878 writes of mixed sizes.

Row `D2-failures` ran once on each of two builds. The cause of the first run's delays was not found.

| Longest write and read, ms | Writes/s | No fault | Slow | Paused | Resumed | Killed |
|---|---|---|---|---|---|---|
| d5445a13 | 22,471 | 51, 22 | 49, 41 | 46, 25 | 440, 119 | 191, 48 |
| 98ca5dd3 | 19,033 | 15, 9 | 21, 29 | 18, 10 | 21, 15 | 21, 27 |
