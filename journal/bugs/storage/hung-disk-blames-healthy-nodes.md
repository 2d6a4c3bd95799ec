# A hung log disk made `status` blame the healthy nodes

**Found by** an independent test that froze the file system of a follower. That node stayed ready, and `status` said that the other two
had not caught up.

**Cause.** A follower applies committed entries before they are durable, so it counted as caught up without a disk. The healthy voters
did not, because the faulty one could not store their disk generations.

**Fix.** A replica with a write that has been pending for 3 s does not report itself as caught up. While a group has such a member,
`status` omits the members that merely lack a witness. Their `/health/ready` still fails, since no further node may be stopped, but says
that they wait for another voter. At first it did not name that voter, and `NodeNotReady` fired for them too. Now every node's answer
[names it](../monitoring/ready-ignores-failed-disks.md), and the metric `ready` ignores a missing witness.

The flag in probes is unchanged. A new replica accepts only the reports of peers that are caught up, so changing it could have delayed
the replacement of the faulty node.

**Test.** `only_the_log_node_with_a_hung_disk_is_reported` and `every_node_names_the_voter_whose_disk_hangs` in crates/server/tests/cluster/status.rs.

**Cost.** A node whose log write takes over 3 s is not ready during that time.
