# Lowering `lease_timeout` ended the pins of running clients

**Found by** independent tests of the operator's tools and of the protocol, in two forms.

**A restart soon after the change.** The delay of a lower value existed only in the memory of the nodes that had seen the old one. From
feature level 3, each log group, and the root group for the holds of mounts,
replicates the timeout that it enforces. Its leader logs a higher value at once, and a lower one after leading
for twice the replicated value. Before `piecelog upgrade`, only the delay in memory applies.

**A client that had no lease during the change.** It polled the map when it opened one, but then slept for up to 2 s by the old value.
The renewal task now wakes when the map has a lower timeout.

**Tests.** `restart_does_not_shorten_the_delay_of_a_lower_lease_timeout` and `client_without_a_lease_adopts_a_lower_lease_timeout` fail
without the fix.

**Cost.** Each failover restarts the delay of a lower value.
