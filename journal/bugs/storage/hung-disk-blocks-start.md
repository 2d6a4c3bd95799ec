# A node does not start while one of its disks hangs (open)

**Found by** an independent test of the core.

**Symptom.** With its second disk frozen, a node opened no port and logged nothing.

**Cause.** `DataDirectories::open` and `recover_store` leave a disk out only after an error, and have no timeout.

**Fix.** None. The node now logs the directory that it waits for every 30 s.

A timeout would treat a late disk as a failed one, and the simulator showed what follows from that. Three nodes started without their
second disks, three others joined, the first three were drained, and then they restarted with all disks: 2 of 16 pieces were missing on
every member of their group. A node without a disk reports its pieces as absent, so repair skips them, the change completes, and the former members
dropped the group (since fixed: `returned-disk-loses-pieces.md`). A pause of a shared volume service during a reboot would suffice for the first step. The late disk may also hold the
node's latest identity. A safe fix needs listings that say that they are incomplete, and a store that adds a disk while it runs.

**Tests.** `a_node_starts_while_its_second_disk_hangs` is expected to fail.
`nodes_that_start_during_a_stall_of_their_second_disks_lose_no_piece` guards against a plain timeout.

**Cost.** None.
