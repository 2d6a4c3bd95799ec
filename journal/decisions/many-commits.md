# Commit throughput on one file

## The benchmark

The 135,000 commits/s of 10,000 clients measured for release 0.1.0 were the limit of five load processes.
With eight, the same binary reached 208,000 on 16 cores. Each side spends about 33 µs per commit, half of it
in the kernel. The profile is flat, and looks like cache misses on the state of each connection, so the RPC
layer was left as it is.

Those commits were truncations, which add nothing to the index. Now each client uploads one piece and commits
it at many offsets, and the file is read back and verified. Compaction runs too. That lowered 208,000 to
144,000. A shared piece also needs a reference count, which the piece of an ordinary write does not.

## Changes

Single runs on 16 shared cores, without link-time optimization:

| Design | 10,000 clients | 64 clients with 64 in flight |
|---|---|---|
| Tokio's scheduler; the applier sends the responses | 144,000 and 160,000 | 273,000 and 296,000 |
| Own executor; one blocking job per entry sends them | 111,000 | 255,000 |
| Parallel tasks of 32 responses | 127,000 | 333,000 |
| Workers also take and queue tasks in batches (chosen) | 152,000 | 297,000 |

The blocking job kept the responses in order. We believe that the small entries after a large one waited for
it, so that nothing overlapped. On 20 quiet cores the first two rows were 202,000 to 244,000 and 131,000 to
137,000 with 10,000 clients (three alternating runs). The executor's single lock was the second limit.

With 64 in flight, the loop waits for fdatasync beside compaction. With 256 it reaches the limit of the one
task that applies a group's commands, about 2.5 µs each. No function takes more than 6% of that.

"Keep the results of a lease in a sorted deque" gave 378,000 to 433,000/s against 345,000 to 406,000 in three
alternating runs. It was reverted, because one removal takes linear time in a lease with many pins.

## The applier

Timers showed the leader's applier busy for 97% of the time, 5% of it spawning the tasks that respond. The flat
profile hid two groups of cache misses: on the written block and the ends of its entries, and in the B-tree of
results. Commits per second of `commit --processes 8 --depth 256 --duration 4s`, in alternating runs on a shared
machine without link-time optimization:

| Change | Without | With |
|---|---|---|
| Results in a sliding window with a slot per sequence; old ones move to a tree | 370,000, 378,000 | 396,000, 444,000 |
| Prefetching the blocks of 32 commands, and then their entries | 396,000, 444,000 | 453,000, 461,000 |
| The applier spawns one task per entry, which spawns the others | 461,000, 472,000 | 479,000, 491,000 |
| All three, on an idle machine with link-time optimization | 382,000, 391,000, 397,000 | 450,000, 461,000, 485,000 |
| Reverted: "Decode commands in parallel with the applier" | 386,000, 421,000, 437,000 | 387,000, 419,000, 444,000 |

- Beside etcd, the ratio was 10.5 on a shared machine. Three rounds on a host with much stolen CPU time gave
  460,000 against 59,000, 274,000 against 30,000, and 352,000 against 26,000.
- Decoding is about 8% of the applier's time. Reading the decoded commands from another core's cache probably
  costs as much.
- A sorted deque of at most 1,024 results came before the window. `memmove` then led the profile, presumably
  because clients settle their requests out of order.
- The first row also stored aligned offsets in the owner map without their low bits, to avoid cache conflicts.
  The map's share of the profile did not fall, and that was removed. Overlap analysis remains a quarter of the time.
