# The commit path

## Problem

A write uploads its piece, waits for two durable copies, and then commits: three round trips and two fsyncs. If the
storage nodes tell the log leader directly, half a round trip goes away.

## Options

- **Client commit.** The client commits after it has two acknowledgements.
- **Forwarding.** For a write of one piece, the client sends the commit to the leader during the upload. Each storage
  node forwards its acknowledgement, and the leader proposes at two of one epoch. The client sends the record itself,
  because the leader needs an open call to reply to. Acknowledgements are batched only by the connection's send queue.
  After a failure, an ordinary commit with the same sequence follows.

The commit "Forward storage acknowledgements to the log leader" builds forwarding, and the next one removes it.

## Measurements

`scripts/run_benchmarks.py 'single --duration 4s' 'small --duration 4s' 'headline --rate 5000 --duration 4s'`, with three
nodes on loopback, TLS, 2 s retention and one shared disk, on an otherwise idle 32-core AMD EPYC VM. The variants ran
alternately, three times each. Cells give the median and the range.

| Measurement | Client commit | Forwarding |
|---|---|---|
| One 4 KiB write at a time, p50 (ms) | 1.68 (1.62 to 1.90) | 1.66 (1.60 to 1.69) |
| The same, p99 (ms) | 3.00 (2.87 to 3.13) | 2.44 (2.26 to 2.48) |
| The same, server cores | 1.2 (1.2 to 1.3) | 1.4 (1.3 to 1.4) |
| 256 concurrent 4 KiB writes (per second) | 36,704 (31,791 to 39,054) | 39,895 (37,872 to 40,294) |
| Headline sizes at 5,000/s, p50 (ms) | 7.12 (6.74 to 7.82) | 6.88 (6.36 to 7.22) |
| The same, p99 (ms) | 15.6 (13.9 to 17.4) | 13.4 (11.6 to 13.7) |

## Decision

The client commits. Forwarding had a 14 to 19% lower p99 in these two workloads, but the ranges of p50 and throughput
overlap, and it has costs that the table does not show:

- A failed upload no longer proves that nothing was applied, because the leader may have acknowledgements that the
  client lacks. A full disk or an unreachable storage group would give `OutcomeUnknown`, unless the client spent a
  further request on cancelling its commit.
- A leader receives four messages per write instead of one, and needs a connection from every storage node.

Forwarding was not run under faults or at a longer round trip. At 1 ms it should save 0.5 ms, so it deserves another
measurement where the network, not fsync, dominates a write.
