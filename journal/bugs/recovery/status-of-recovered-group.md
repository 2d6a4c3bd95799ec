# `status` said that a recovered group refuses writes, while it accepted them

**Found by** an independent test of `node recover`.

**Cause.** `RaftGroupStatus::is_available` required two members, although a recovered group has one voter at first.

**Fix.** The quorum follows the voters that the leader reports. A group with fewer than three is a problem of its own, so the cluster is
degraded. The JSON status has the new field `voter_count`.

**Test.** `a_recovered_group_is_reported_with_too_few_voters` in crates/server/tests/cluster/status.rs.

**Cost.** One more field in the JSON status.
