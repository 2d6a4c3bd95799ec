# Fuzzing

## Getting past the checksums

Every format is checksummed, so a mutated input would never reach its parser. The usual
`cfg(fuzzing)` switch would put a way to turn off checksums into the product. Instead, the fuzz
driver is a workspace of its own that replaces the CRC crate with a constant.

## Findings

| Target | Finding | Fix |
|---|---|---|
| `frames` | A request that reused the sequence of a request of another type crashed the leader | It gets `InvalidArgument` |
| `segments` | Piece lengths beyond the batch's attachment caused a panic | The batch counts as corrupt |
| `logs` | An entry with undecodable commands caused a panic | The node stops with an error |
| `snapshots` | A declared map length made `imbl` allocate up to 173 TB. Postcard bounds the length hint of sequences, but not of maps | Maps are read as sequences of pairs |
| `snapshots` | Inconsistent block counters, or a repeated block, caused a panic | The block is rejected |
| `snapshots` | A malformed membership made the Raft library panic | The snapshot counts as corrupt |

Only the first could occur without a checksum collision or a bug in the writer, and any client could
cause it. It appeared after 16,000 inputs of the slowest target, at 40 inputs a second. The
`commands` target missed it in 1.4 million, because the fault was in the service and not in the state
machine.

At first, `snapshots` also replayed the log. That failed an invariant assertion within 200 inputs,
on a snapshot that was well-formed but contradicted itself. Validating every invariant while loading
would duplicate the state machine, so the target now stops after parsing.

Loading later gained `validate_snapshot`. Its test flips every bit of a small snapshot and replays
commands. One assertion remained reachable: an entry's `visible_bytes` below what later entries leave
visible. Saturating the subtraction would archive a visible entry, and so return wrong bytes. Loading now
recomputes the visible bytes of each block with at most 65,536 rows. Validation after `index_benchmark
--file-size 20GB --write-size 4KiB --commit-count 5000000 --retention-seconds 6`, on a shared machine:

| Without the check | Replay into the owner map | Sweep over sorted rows | The sweep, with blocks on several threads (chosen) |
|---|---|---|---|
| 0.18 to 0.21 s | 1.4 and 1.6 s | 0.60 s | 0.17 s |
