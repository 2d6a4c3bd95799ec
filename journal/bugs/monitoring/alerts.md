# Three alert rules were wrong

**Found by** a review of deploy/alerts.yml.

| Rule | How it showed, and why | Fix |
|---|---|---|
| `GroupWithoutLeader` | It was silent when all replicas of a group were down, because the group then has no series | It compares the number of groups that have a series with the new metric `cluster_raft_groups` |
| `RepairBacklog` | It fired at once on a new node, because `min_over_time` needs only one sample | It needs a backlog in every sample for 15 minutes. The first fix also required less than 1 MB/s of repair, which a review found to hide a repair that never catches up |
| `DiskAlmostFull` | It omitted log nodes, which had no metric of their space | The new metrics `log_disk_{size,free}_bytes`. A scrape waits at most 2 s for them, in case the disk hangs |

**Test.** deploy/tests/test_alerts.py evaluates every rule with `promtool`, which the tests now need.

**Cost.** A scrape can take 2 s longer while a log disk hangs. `RepairBacklog` fires after 15 minutes at the earliest.
