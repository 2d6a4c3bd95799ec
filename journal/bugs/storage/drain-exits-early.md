# K99: `node drain` and `node remove` exited with 0 while the node was active

**Found by** independent tests of the operator's tools and of upgrades.

**Symptom.** The node took a new identity during the command, or the command's seed had an outdated map. The node stayed a full member.

**Cause.** The command followed one ID from its first map, and a new identity was always active.

**Fix.** The command resolves the name in the newest map of all members, and again when it has finished. It repeats the change for a new identity. From format version 3, the root also passes a drain or removal on, which covers `--no-wait`.

**Tests.** `a_name_is_resolved_in_the_newest_map` and `a_draining_node_that_gets_a_new_disk_stays_drained`.

**Cost.** The command contacts every member twice. A drained node that gets a new disk needs `node activate`.

**Regression.** A node that had drained itself after a disk failure stayed drained with its new disk. [K108](disk-failure-fills-coded-cluster.md) has the fix.
