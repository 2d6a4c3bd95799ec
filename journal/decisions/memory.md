# Memory under endless overwrites

The largest node grew from 0.54 to 0.58 GB in a 60-minute run, although the data was constant.

## Death queues

A temporary allocator counted the live bytes of each power-of-two size class, under 8,000 tiny writes
a second on two files. Only the 8 KiB class grew, from 2 to 34 MB, where it stopped: two death queues
of 2^20 entries. At 2,000 writes/s, four queues take 43 minutes to fill, which accounts for the 40 MB.
A reader that falls behind a queue compares all live pieces instead, so a queue is now no longer than
their number, or 32,768. The class then stays at 2.2 MB for four files.

## Blocking threads

The live heap was about 70 MB, so most resident memory belonged to the allocator. A run that began
with an overload stayed at 1.77 GB, with 190 threads. Tokio wakes its blocking threads in turn, so
under load none is idle for the 10 s after which it exits. Each allocated read buffers of many sizes,
and mimalloc keeps pages of each size class per thread.

Resident MB of the largest node at 1,000 headline writes/s on a tmpfs, where every read needs a
blocking thread. These are single runs on four contended cores, and the second also has the node's new
executor.

| | 1 minute | 5 minutes | 10 minutes |
|---|---|---|---|
| Before | about 1,400 | 1,755 | 1,773 |
| Buffers allocated by the caller | 203 | 331 | 412 |
| At most 32 reads on the pool | 167 | 294 | 416 |
| At most 56 threads | 164 | 242 | 314 |

The limit on reads gained nothing by itself: a thread that has finished its job but has not been
scheduled again is not idle, so the pool still reached 100 to 200 threads. It now keeps threads free
for writes. Without transparent huge pages a node was about 50 MB smaller, but grew just as fast.

The remaining rise ends after 25 minutes, at 390 MB. In a run with mimalloc's statistics, live bytes
stayed at 66 to 70 MiB from minute 4 to 14, while its small pages rose from 443 to 1,428. That fits
threads which each meet rare size classes over time.
