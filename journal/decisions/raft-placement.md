# Moving Raft replicas and leaders

## Problem

The root group decides where replicas belong, but each group commits its own membership. A former
voter deletes its replica when the root says so. If a delayed instruction then made it a voter
again, the group would count a member that has no data.

## Options

1. The controller sends the new voters to the group's leader. A delayed request can follow a newer
   one, so this needs a fencing number in each group's log.
2. **The leader reads its pending change from the root**, linearizably and within its term, and
   confirms its leadership before it reports completion. No message carries an instruction that
   can become stale. Chosen.

A node also cannot trust its own map for deletion, because the cached copy may be older than its
replicas. It asks the root first. A leader in turn waits until a new voter has processed the map
that names it, which orders the addition after any deletion in progress.

## Balance

The first host of a group in the map is its preferred leader. The preference ignores liveness, so a
failure causes one election per affected group and no further transfers until the node returns.

Greedy transfers between two members of one group got stuck: after growing from 3 to 8 nodes, one
node led two groups and another none, and they shared no group that the first led. A breadth-first
search for a chain of transfers balances all eight tested cluster shapes.

## A bug

The controller skipped its work while the map version was unchanged. Removing a node that was
already drained changes no map, so the node stayed until the next change of root leader.
