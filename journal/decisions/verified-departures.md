# Verified departures and absent disks

**Problem.** A removal accepted one copy that nobody had read, so undetected corruption lost data
([removal-counts-corrupt-parts](../bugs/storage/removal-counts-corrupt-parts.md)). A node without one of its disks listed its pieces as if it had all of them, so a
complete change could miss pieces. That was also why a node could not start while a disk hung ([hung-disk-blocks-start](../bugs/storage/hung-disk-blocks-start.md)).

## Absent disks

| Option | Result |
|---|---|
| The node's listing is `Damaged` | No effect. `Damaged` means "has supplied all that it can", and a restarted node already counts so. The model loses the piece (`IgnoresAbsentDisk`) |
| The node counts as silent for all epochs | Every group with one dead disk would tolerate no further restart, for as long as the disk is away |
| Each disk is a member of the groups | Exact, but it changes the map, placement and every client |
| **The node counts as silent for the epochs before its start** | Chosen |

The absence ends by itself once complete changes have superseded those epochs, so one dead or replaced disk needs no operator. Ending it earlier loses the piece in the model
(`ForgetsAbsentDiskEarly`). The cost: after a restart of two members of a group, one with a replaced disk, the group waits for `node declare-disks-lost`.

We expected this rule to make the offers of former members unnecessary. It does not: a disk that was declared lost can return, and a node
that lacks the disk with its identity is replaced by a new identity without any declaration. The offers stay, and the model still proves the rule without them.

A late disk is recovered into the live catalog. Reading it into a catalog of its own first would triple the memory of a start. Of two records of a part, the index now keeps the
one that it has, unless that is invalid or has fewer chunks, so a disk that fails halfway displaces nothing.

## The check of a departure

| Option | Result |
|---|---|
| Members scrub a group on request | Survives a change of the root leader, but misses a piece that no member has |
| Verify all live pieces | Reads the whole cluster for each node |
| Verify the groups that the node left while it was draining or down | Tried, and dropped: it misses a group that the balancer has moved away from a node whose disk was declared lost |
| **Verify the live pieces of every group that the node has ever left** | Chosen. The map records former members until they leave the cluster |

One function serves the root leader and `node drain`. Recording a verified drain in the map would let a removal skip the check, but parts can be damaged between the two commands.
The check still lists the live pieces of all log groups, without their data. It was not timed on a large cluster.

## Slow disks

The new file on each disk shifted the random latencies of the simulator, and `fsck_reports_no_damage_on_disks_whose_operations_take_up_to_15_s` failed: it had passed by luck. A probe
summed the latencies of five operations, and a disk that counted as failed gave each read 2 s. Now each operation of a probe has its own timeout, and a verification always gets 30 s.
That also ended both known issues about `fsck` on slow disks.

## Substitutes

The [first attempt](../bugs/storage/only-node-of-domain-is-not-replaced.md) to replace the only node of a failure domain failed because the returning node deleted its copies, and
got its slots back only if it had space. The group now records that node, which keeps its copies and takes a slot back unconditionally. A fourth member with a slot of its own would have changed every quorum.
The first version also applied to domains of several nodes, where each outage of a rack would copy a third of the data. The groups still wait for those.
