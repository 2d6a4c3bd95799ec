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

**A regression of the first fix**, found by an independent test. A mistyped `30d` stayed enforced until a leader had led for 60 days, and
a restart no longer ended it. Clients now poll the setting at least every 30 s, so the delay is at most 5 minutes
(`very_long_lease_timeout_is_lowered_within_minutes`, not run without the fix).

**Cost.** Each failover restarts the delay of a lower value. Clients of earlier releases poll only twice per timeout, so they can lose
their leases if a timeout of about 10 minutes or more is lowered.
