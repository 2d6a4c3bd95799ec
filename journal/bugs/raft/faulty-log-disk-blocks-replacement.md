# A full log disk blocked a replacement, and a hung one was never replaced

**Found by** an independent test of the core.

**Symptom.** With one full node among five, a dead voter still had its groups 60 s after a replacement timeout of 4 s. A log node
with a frozen file system was still a voter of seven groups after 220 s.

**Cause.** The root group knew only heartbeats. It chose the full node, which refused the leader for ever without telling the root.
Only the storage service reacted to a hung disk.

**Fix.** A log node reports either fault to the root leader each second, and writes a probe every 10 s to notice a hang. The placement
skips such nodes, replaces a full substitute, and replaces a voter that hangs for the replacement timeout. A drain was rejected for the hung
node: it is durable, and has to be undone. Polling by the leader was rejected for its connections in a cluster of 1,000 nodes.

**Tests.** `cluster/log_disks.rs`. Three of its four tests fail without the reports; the fourth guards against a stall of all disks. Both original scripts pass.
`a_full_log_disk_is_reported_until_it_has_space` covers the line in `status`.

**Cost.** One synced write per log node in 10 s. A root leader of an earlier release ignores the reports.
