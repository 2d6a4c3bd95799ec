# Journal

Why piecelog is built as it is, including what failed. An entry describes the code at the time of
writing; the [architecture](../docs/internals/architecture.md) and the other manuals describe the current product.

## Decisions

Each entry has a problem, the options with their numbers, and the choice.

- [Background work follows changes](decisions/background-work.md)
- [Balancing storage nodes by bytes](decisions/balance.md)
- [Tags and restores by path run in batches](decisions/batched-path-changes.md)
- [The blocking client and the language bindings](decisions/blocking-client.md)
- [No call holds up a log group](decisions/bounded-log-work.md)
- [Tagged fields, and the migration to format 4](decisions/tagged-fields.md)
- [Format version 5](decisions/format-5.md)
- [Hedging and replica choice in the client](decisions/client-hedging.md)
- [Cluster formation and node identity](decisions/cluster-formation.md)
- [Distributing the cluster map](decisions/cluster-map.md)
- [Coded groups: format gate, placement and repair](decisions/coded-groups.md)
- [The commit path](decisions/commit-path.md)
- [One rule for compaction](decisions/compaction-rule.md)
- [Compaction](decisions/compaction.md)
- [Copying trees between stores, directories and S3](decisions/sync.md)
- [Conclusive checks of histories](decisions/conclusive-checks.md)
- [Releasing the dead parts of pieces](decisions/dead-chunks.md)
- [Detours to an unreachable leader](decisions/detours.md)
- [Requests during an election or an overload](decisions/leader-watches.md)
- [Directory tags](decisions/directory-tags.md)
- [Erasure coding: the code and the client](decisions/erasure-coding.md)
- [Event loops, and one buffer per thread](decisions/event-loops.md)
- [Paced polling, and the limit of one machine](decisions/paced-polling.md)
- [The MPI-IO layer, and xarray URLs](decisions/mpi-io-layer.md)
- [Only a command forms a cluster](decisions/explicit-formation.md)
- [Encoding, transport and the injected platform](decisions/foundations.md)
- [Fortran takes typed arrays](decisions/fortran-typed-arrays.md)
- [An fsspec writer that is closed during an exception](decisions/fsspec-close-during-exception.md)
- [fsspec: moves, patterns and readable writers](decisions/fsspec-paths-and-writers.md)
- [Keeping HTTP range readers on one version](decisions/gateway.md)
- [Idle files](decisions/idle-files.md)
- [Invariants are asserted on both sides](decisions/invariant-assertions.md)
- [Ranges need an immutable URL](decisions/immutable-range-urls.md)
- [The audit log, and rates by caller](decisions/audit-and-load.md)
- [Restricted tokens](decisions/restricted-tokens.md)
- [Who may use a lease](decisions/lease-ownership.md)
- [Starting and finding the processes of a local cluster](decisions/local-cluster.md)
- [Log groups are added online](decisions/log-growth.md)
- [The log's reserve on a full disk](decisions/log-reserve.md)
- [Commit throughput on one file](decisions/many-commits.md)
- [Memory under endless overwrites](decisions/memory.md)
- [The mount](decisions/mount.md)
- [The mount waits, and survives its process](decisions/mount-waiting.md)
- [One meaning for locks](decisions/lock-lifetime.md)
- [The namespace](decisions/namespace.md)
- [A cache of names under a lease](decisions/name-cache.md)
- [The latency of the mount](decisions/mount-latency.md)
- [An inode table, and a feed of changes](decisions/inode-table.md)
- [Stale reads are ordered by revisions](decisions/stale-read-revisions.md)
- [Overload and fairness](decisions/overload.md)
- [Paced commits](decisions/paced-commits.md)
- [Running the tests in parallel](decisions/parallel-tests.md)
- [A rebuild uses the whole cluster](decisions/parallel-rebuild.md)
- [Piece store and cleaner](decisions/piece-store.md)
- [Parts by piece and slot](decisions/parts-by-slot.md)
- [The Raft commit path](decisions/raft-commit-path.md)
- [Moving Raft replicas and leaders](decisions/raft-placement.md)
- [Scans and cold reads](decisions/read-path.md)
- [Quotas](decisions/quotas.md)
- [A recovery begins a new epoch](decisions/recovery-epochs.md)
- [Reconciliation after a recovery](decisions/reconciliation.md)
- [A full cluster keeps space for repair](decisions/repair-reserve.md)
- [Keeping the tags of a replaced file](decisions/replaced-files.md), and [the trash](decisions/trash.md) that has replaced it
- [Replicas prove their history and their state](decisions/replica-comparison.md)
- [Five voters, and voters across sites](decisions/five-voters.md)
- [Restart rules for Raft replicas](decisions/restart-rules.md)
- [Sealing](decisions/sealing.md)
- [Deterministic simulation](decisions/simulation.md)
- [The latency of one write](decisions/single-write-latency.md)
- [Surviving the loss of a site](decisions/sites.md)
- [Small writes](decisions/small-writes.md)
- [Preallocated snapshots](decisions/snapshot-space.md)
- [Stalls when a node fails or returns](decisions/stalls.md)
- [The data path of a storage node](decisions/store-data-path.md)
- [Storage epochs, comparison and reclamation](decisions/storage-epochs.md)
- [Verified departures and absent disks](decisions/verified-departures.md)
- [Verifying reads without trusting the servers](decisions/verification.md)
- [The versioned index](decisions/versioned-index.md)
- [Reuse in place](decisions/volumes.md)
- [Write-back under delegations](decisions/write-back.md)
- [The write path under load](decisions/write-path.md)

## Measurements

- [The targets that format version 4 misses](measurements/missed-targets.md)
- [The baseline](measurements/baseline.md)
- [Figures of single components in format version 4](measurements/component-figures.md)
- [The capacity targets on real processes](measurements/capacity.md)
- [The factors of the sizing guide](measurements/sizing-factors.md)
- [What the fixes of format version 3 cost](measurements/cost-of-fixes.md)
- [Fuzzing](measurements/fuzzing.md)
- [Methods, version checks and lines](measurements/code-size.md)
- [Large clusters before format version 4](measurements/earlier-large-clusters.md)
- [Performance before format version 4](measurements/earlier-performance.md)
- [The data plane on separate machines](measurements/data-plane-on-machines.md)
- [The full load](measurements/full-load.md)
- [The speed of format version 4](measurements/format-4-speed.md)
- [The mount beside GlusterFS](measurements/mount-beside-glusterfs.md)
- [Scaling to 12,000 clients](measurements/scale.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [The steady state of format version 1](measurements/segment-store-figures.md)

## Bugs

Each entry has a symptom, its cause, the fix and the tests. Its file name states the symptom.

| Directory | Subject |
|---|---|
| [bindings](bugs/bindings) | Python, fsspec, C and Fortran |
| [cli](bugs/cli) | The `piecelog` command |
| [client](bugs/client) | Stale reads, pins, waits and configuration reloads |
| [cluster](bugs/cluster) | Formation, node identity, addresses and upgrades |
| [gateway](bugs/gateway) | HTTP access and signed URLs |
| [history](bugs/history) | Versions, tags, leases and compaction |
| [monitoring](bugs/monitoring) | `status`, `fsck`, readiness and alerts |
| [mount](bugs/mount) | The FUSE mount |
| [mount-locks](bugs/mount-locks) | Locks on the mount |
| [namespace](bugs/namespace) | Paths, renames and removals |
| [quotas](bugs/quotas) | Limits of bytes and files |
| [raft](bugs/raft) | Consensus and its files |
| [recovery](bugs/recovery) | `node recover` |
| [rpc](bugs/rpc) | Connections and relays |
| [security](bugs/security) | Tokens, certificates and secrets |
| [storage](bugs/storage) | Disks, repair, drains and removals |
| [sync](bugs/sync) | `piecelog sync` and its archives |
| [tests](bugs/tests) | Intermittent and weak tests |
| [trees](bugs/trees) | The trash, tree restores and requeued jobs |

Suspected bugs that were not confirmed:

- [Two leads that break no promise](bugs/leads-partition-and-full-upgrade.md)
- [Leads without a reproduction on the current code](bugs/open-leads.md)
