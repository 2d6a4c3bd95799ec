# K74: seeds with new disks formed a second cluster (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** Three drained seeds got new disks together, and formed an empty cluster beside the running one. New clients used it.

**Cause.** Formation began as soon as all seeds had no record, and outran the root leader's announcement, which came every 5 s.

**Fix.** The leader announces itself to down nodes every 0.5 s, and the first seed waits 8 s before it forms a cluster. A node of a later formation exits when an earlier one announces itself.

**Tests.** `drained_seeds_with_new_disks_join_the_running_cluster` and `a_second_cluster_stops_when_the_first_reaches_it`. `drained_seeds_with_new_disks_form_no_cluster_during_a_partition` is expected to fail.

**Cost.** The first start of a cluster takes 8 s longer, except with `cluster up` or `--new-cluster`.

**Open.** If the root leader cannot reach any seed for those 8 s, the second cluster still forms, and serves new clients until it is reached. Empty seeds that hear from nobody have exactly the inputs of a first start, so no rule of theirs can tell the two apart. Only a mandatory, one-time command to form a cluster could. That was not built, because it would stop every deployment that follows the manual. A marker beside the node's file does not survive a replaced machine, and the shipped unit makes that directory read-only.
