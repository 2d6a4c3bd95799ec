# Small writes

## Problem

A write of 100 bytes took four requests, three round trips and two fsyncs. Earlier figures came from eight
clients with deep queues, which share system calls. Real workers are thousands of clients with a few writes a
second each, and can batch nothing.

All figures are from an otherwise idle 32-core AMD EPYC VM with one disk and TLS. The data fit the page cache.

- *Light* is the row S10 of `scripts/scoreboard.py` with skewed offsets: 2,000 clients, 16 B to 4 KiB, three nodes.
  Unless stated, it ran for 4 s at 20,000/s and 4 s at 60,000/s after a warm-up of 3 to 4 s, so disk usage was not steady.
- *Large* adds `--nodes 30` and `--clients 12000 --processes 60 --write-size 2500 --readers 8 --rate 50000`, for
  5 to 8 s after a warm-up of 8 to 10 s.

## Inline or combined

The commit "Prototype combined small writes, Tokio's scheduler and Raft batching variants" has every variant
behind an environment variable. In *combined*, up to four relays each upload the waiting writes of a log group
as one piece, with two batches in flight, and commit them with one request. Single runs, with the custom executor:

| | Uploads | Inline (chosen) | Combined |
|---|---|---|---|
| Round trips; fsyncs in sequence | 3; 2 | 2; 1 | 4; 2 |
| Light, p99 at 20,000 and 60,000/s | 10.6, 359 ms (busy host) | 5.0, 8.7 ms | 11.9, 17.4 ms |
| Server CPU per write | 313, 222 µs | 199, 111 µs | 248, 117 µs |
| Device ratio | 11.9, 5.4 | 11.5, 8.8 | 15.5, 6.5 |
| Large, p99 | | 224 ms to 23 s; 55 to 88 ms with Tokio | 138 ms; 377 ms on a busy host |
| Its device ratio | | 6.8 to 7.0 | 3.1 to 3.8 |

Combined writes fewer bytes once its batches are large, because the log carries no data. Inline writes each byte
to three logs and then to a storage group. It was chosen because only it shortens a single write and keeps
60,000/s within 10 ms. Combined was not run with Tokio.

With 1 ms added to each round trip (`scripts/run_with_delay.py`), one client made 174 to 181 writes of 100 bytes a
second with uploads and the custom executor, and 249 to 264 inline with Tokio. That is 0.68 of the time, against a
target of 0.6, and what two round trips instead of three allow.

## Packs

The plan was to pack writes in offset order and then rewrite their index entries. Those entries may by then be in
archives, clones and pending copies, and a forwarding table would cost memory for every write. Instead, applying a
write assigns its final address, a pack number and an offset, so storing a pack changes one table row. Offset order
was not built: the 350 writes of a pack are rarely adjacent.

A pack spans hundreds of blocks, all of which the search for dead chunks would have to visit. It therefore counts
the entries of each 4 KiB chunk itself. A surviving write keeps its chunk, or its 16 KiB stripe in a coded group.
`fsck` verifies a shared pack once for each file.

There is no timer: a pack that is not full stays in the replicated state.

## Declining

A refusal outside the log proves nothing about an earlier attempt, so the leader logs the request's header instead
of its data, and the refusal is a stored result.

The first rule declined all writes beyond 1 MiB in flight after a second of congestion, and packs waited in the
leader's upload window. Large then fell to 13,000/s. The guess was that 12,000 declined clients connected to
storage nodes at once. Packs now bypass the window, and the leader declines a further 4% of its clients each
second. That alone did not help: two of three runs still collapsed, and with Tokio even the first rule passed.
The gain of declining on a log node with a slow disk has not been measured.

## The executor

Three alternating runs each, on Tokio's multi-threaded scheduler and on the executor of `write-path.md`:

| | Custom executor | Tokio (chosen) |
|---|---|---|
| Light, p99 at 20,000/s | 4.8, 5.2, 8.2 ms | 4.1, 4.3, 4.6 ms |
| Light, p99 at 60,000/s | 7.8, 8.1, 12.6 ms | 8.6, 9.5, 10.1 ms |
| CPU per write at 20,000 and 60,000/s | 189 to 195, 102 to 107 µs | 241 to 245, 103 to 105 µs |
| Large, writes/s | 8,987, 23,425, 48,215 | 49,280 to 49,522 |
| Large, p99 | 0.22, 10.8, 23.1 s | 72, 84, 88 ms |
| One 100-byte write at a time, on loopback | 0.42 to 0.43 ms, 3.0 cores | 0.69 to 0.81 ms, 1.2 cores |
| The row S1 after 8 s, p99 at 7,000/s | 10.2, 21.1, 23.0 ms | 9.0, 10.7, 11.2 ms |
| Its CPU per write at 4,000 and 7,000/s | 878 to 930, 656 to 730 µs | 1,015 to 1,098, 712 to 727 µs |
| Forecast sizes from 1,200 clients, nodes of 3 cores, tmpfs: writes/s | 14,179, 21,050, 25,317 | 21,291, 23,094, 23,396 |
| Write p99 beside scans on nodes of 2 cores (two runs) | 7.1, 7.2 ms | 9.8, 10.0 ms |

The executor saves CPU only while cores are idle, and it collapses when 90 processes share 32 cores. The cause
was not traced. Its busy polling is not the only one, because two runs without it collapsed too. It was deleted.

## The cost of a message

A profile of Light on a shared machine was flat: `sendmsg` 18% (which on loopback includes the receiver's TCP stack
and its wakeup), scheduling 8%, the index 7%, the allocator 7%, page faults 7%, TLS 6%, `recvfrom` 5%, copies 5% and
`futex` 4%. What lowers the cost at 20,000/s is waiting for larger batches, which a higher rate does by itself.
None of these single runs was kept:

| Variant of the custom executor without busy polling | CPU per write | p99 |
|---|---|---|
| None | 199, 111 µs | 5.0, 8.7 ms |
| One Raft entry in flight instead of four, which adds up to a round trip | 168, 97 µs | 5.6, 9.3 ms |
| That, and at most one entry per millisecond | 168, 97 µs | 6.1, 9.7 ms |
| One entry, and waking a thread after 500 µs instead of 150 | 137, 81 µs | 6.5, 11.7 ms |
| One entry, and a log of 192 MiB instead of 48 | 160, 93 µs | 5.5, 9.4 ms |
| No purging in the allocator | 187, 103 µs | 5.7, 8.3 ms |

Inline data makes commands about ten times as large. A group therefore writes a snapshot after commands of its
size instead of a quarter of it, which would have cost four snapshot bytes per inline byte. That is by
calculation; the indexes of these runs were too small to show it.
