# Quotas

**Problem.** One job could fill the cluster. The root group knows the paths, only the log groups know the sizes, and a write must not need the root group.
The options were compared by reasoning, and only the chosen ones were built.

## The bound on the excess

| Option | Excess | Cost |
|---|---|---|
| Log leaders report their usage periodically | The write rate times the interval, and unbounded while the root group is down | Periodic requests |
| Each log group may use all the room that it last heard of | The room times the number of other groups | Periodic requests |
| **Allowances that together never exceed the room** | None | Chosen. A commit that finds too little is repeated |

A grant adds a quarter of the remaining room to the demand, so the number of grants is logarithmic in the quota. The root group stores none of them: the leader keeps
a [ledger](../bugs/quotas/serial-grants.md) in memory, after one logged read of each group per term, which voids delayed grants. Nothing runs while no file outgrows its allowance.

If a grant could be taken back at once, two groups near the limit would take it from each other before either client repeats its commit. The demanded part therefore stays for 2 s.

The state machine refuses such a commit without a result, and the leader later logs the allowance or the failure. Holding the commit in the leader would save the client's
backoff, but would copy every commit for a case that is rare.

## What counts

Allocated bytes would make a write into a hole fail, change with compaction, and have no owner for the pieces that clones share. The size is exact, costs one comparison, and
reserves the space when a job sizes its file. Its drawback is that history and the trash are not limited.

A rename across quotas would move the account of every file below it, in all log groups, and could fail halfway. It gives `EXDEV`, as with the project quotas of XFS. Only setting or
removing a quota visits files, on a copy of the tree outside `apply`.

## A wrong guess

The first check of a commit's growth skipped every record that failed validation, because such a commit fails anyway. An inline record has no piece at that point, so all writes of
up to 4 KiB escaped the quota. The test of each kind of growth found it.
