# The latency of one write

## Problem

One 4 KiB write at a time took about 1.7 ms, against a target of 1.2 ms. It needs three round trips and
two fdatasync calls in sequence, each about 0.26 ms when three nodes share a disk.

## Options

`scripts/run_benchmarks.py 'single --duration 3s --warmup 1s'` on an idle 32-core AMD EPYC VM, with three
nodes on one disk and TLS. Cells are the medians of three runs, in milliseconds. The variants were
prototypes behind environment variables in one binary.

| Variant | Medians | Kept |
|---|---|---|
| Before | 1.66, 1.77, 1.79 | |
| Extend new segment files with 256 KiB of zeros | 1.45, 1.51, 1.58 | Yes |
| Zeros, and `block_in_place` instead of the blocking pool | 1.40, 1.50, 1.56 | No gain |
| Zeros, and 8 worker threads instead of 32 | 1.36, 1.54, 1.56 | No gain |
| Zeros, and 3 worker threads | 1.40, 1.51, 1.59 | No gain |
| Zeros, and fdatasync on the worker thread | 1.33, 1.39, 1.46 | No: a slow disk would delay heartbeats |
| Zeros, and 1 worker thread | 1.27, 1.33, 1.35 | No: it limits a node to one core |
| Zeros, 1 worker thread, and fdatasync on it | 1.25, 1.27, 1.33 | No, for both reasons |

## Findings

The wrong guess was that the hops to and from the blocking pool dominate. Removing all four gains about
0.1 ms. The largest single cost was that a lightly loaded store never has a file to recycle, so each
fdatasync allocated blocks: 298 µs instead of 136 µs for 8 KiB, in a probe on a shared machine.

Zeros double the bytes written into new files, so they start only after eight consecutive batches of at
most 16 KiB. A first version reacted to any small batch, and failed the test of write amplification. Their
effect on throughput was not measured.

Even without any thread handoff inside a node, the write took more than 1.2 ms, which suggested that the
target needs fewer steps in sequence. That was wrong too: the remaining wakeups were in the kernel, and
`write-path.md` removes them.

A trace of a later write of 0.78 ms showed that the leader spent 45 µs submitting its own log write before it
sent the entry. "Send an entry to the followers before writing it" changed the order, and was reverted: three
alternating runs on an idle machine gave 0.81 to 0.85 ms, against 0.77 to 0.89 ms. About 0.5 ms of the traced
write passed between the submission and the completion of the two durable writes that it waited for. The block
layer runs one flush at a time, so the second node's flush waited for the first node's in both stages.
