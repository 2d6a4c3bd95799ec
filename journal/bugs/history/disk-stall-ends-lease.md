# A stall of the log disks ended the lease of a running client

**Found by** an independent test of the protocol. A client with an open snapshot wrote once, two log disks stalled for the lease timeout,
and the snapshot then gave `VersionExpired`.

**Cause.** The next renewal carried a settlement, so its answer waited for a commit, and the client sent nothing more. The leader aged the
lease although the group could commit nothing.

**Fix.** Leases age by the [service clock](pause-expires-tags.md), which stops behind an unapplied clock command. Once any lease
has been silent for half its timeout, each scan proposes such a command. More frequent renewals by the client would not have protected
the clients of the previous release.

The holds of a mount's unlinked files had the same bug in the root group. When a holder has been silent for half its timeout, the controller
now waits for a command without effect, and its timers stop meanwhile. Each root leader still restarts those timers, so repeated failovers
delay the deletion of a dead mount's unlinked files.

**Tests.** `stall_of_the_log_disks_ends_no_lease` and `stall_of_the_log_disks_ends_no_hold` fail without the fix.

**Cost.** Up to one more command per scan while a lease is about to expire.
