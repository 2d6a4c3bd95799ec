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
pass considers only writes whose calls overlap the gap, and the full set is tried only if that fails.

## Partitions between real processes

Network namespaces drop real packets, but need privileges that a test container often lacks. The fault
runner uses a proxy in front of each node, and finds the calling process through `/proc`. It can also
block one direction while the other keeps flowing, which packet loss cannot do to TCP. Its cost is an
extra hop in every latency that `piecelog-faults stall` reports.
