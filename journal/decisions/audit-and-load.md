# The audit log, and rates by caller

## Audit records

A removal left no trace, and no request knew its token. The record had to be durable, bounded and exactly once.

| Option | Why not |
|---|---|
| Lines in the nodes' logs | Spread over every former leader, rotated by other rules, and repeated by each retry |
| A record in the root group before each change | Puts that group in the path of every tag, and records attempts instead of outcomes |
| A file in the store | The same, and the store would depend on itself |
| **A log in the state of each Raft group** | Chosen. The command that makes the change adds the record |

A log group takes the token and the machine from the lease, so no commit grows. It knows no paths: `audit` derives them from the later renames and
removals of the file, and from its current path. A rename of a directory is therefore shown, but earlier tag records below it carry the new path.

A plain ring would let any writer erase the trail with 120,000 renames. The log instead evicts from the token that takes the most space.

`pin release`, `node recover` and `node declare-disks-lost` must work without the root group, so their record follows the change and can be lost.
The first version recorded `pin release` once for every log group, because the CLI sends it to all of them.

## Rates

The lists of busy files have 32 entries per group, so they miss a job with one file per rank. Sampling every 64th commit shows nothing at low rates.
Each connection therefore counts exactly, under a lock that nobody else takes but a collector every 2 s. Directories are derived when somebody asks,
so no request resolves a path. Fetches name only pieces, so a directory has no read bytes.

The dashboard's latency came from one commit in 16, which at two writes a second left most intervals empty. A method is now timed completely while its
requests are over 2 ms apart, and each timed request is weighted by the number that it stands for.
