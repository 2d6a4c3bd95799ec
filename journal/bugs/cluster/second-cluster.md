# K74: seeds with new disks formed a second cluster (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** Three drained seeds got new disks together, and formed an empty cluster beside the running one. New clients used it.

**Cause.** Formation began as soon as all seeds had no record, and outran the root leader's announcement, which came every 5 s.

**Fix.** Empty seeds that hear from nobody have the inputs of a first start, except for the time. `init` therefore writes a
`formation_deadline` of 24 hours into the files, after which the first seed forms no cluster. Files of earlier releases have none, and form none.
Before the deadline, the leader announces itself to down nodes every 0.5 s, and the first seed waits 8 s. A node of a later formation exits when
an earlier one announces itself, and records that, because its service manager would otherwise revive it.

**Tests.** `drained_seeds_with_new_disks_join_the_running_cluster`, `drained_seeds_with_new_disks_form_no_cluster_during_a_partition` and
`a_second_cluster_stops_when_the_first_reaches_it`. The last two were seen to fail without the deadline and the record.

**Cost.** The first start of a cluster takes 8 s longer, except with `cluster up` or `--new-cluster`. A first start more than a day after `init`
needs that flag or a new deadline.

**Open.** On a cluster's first day, a second one still forms if the root leader cannot reach any empty seed for 8 s, and serves new clients until it
is reached: `drained_seeds_with_new_disks_form_no_cluster_before_the_formation_deadline` is expected to fail. Those seeds have exactly the inputs of a
first start, which must form a cluster without a further command (O1), so no rule of theirs can close this. A marker beside the node's file does not
survive a replaced machine, and the shipped unit makes that directory read-only.
