# Coded groups: format gate, placement and repair

## The format gate

**Problem.** A release's cluster must upgrade node by node under its own clients. The cluster map is
embedded in messages, Raft entries, root snapshots and two control files, and postcard is positional.

| Option | Outcome |
|---|---|
| A second version of each container of the map | Not built: five containers, each with a conversion |
| A map that names its own layout, by a prefix that the old layout cannot have | Chosen. One file, and no container changed |
| A prefix of one integer, 2^64 - 1 | Rejected: settings are validated after they are logged, so an old log can hold that retention |
| A new field or number in the handshake | Impossible: old nodes refuse both. The frame's call ID, which they ignore, carries the version |

Feature level 2 first needed an answer from every host of a Raft group. One node that was down right after
the gate then blocked its groups, so the gate alone now raises the level.

Running `scripts/test-upgrade` and the released binary found two faults that no other test could:

- The root leader checked the nodes, but an old leader does not know the request. The command timed out with
  "does not serve method 113". The command now checks them, and the root group verifies that the list is complete.
- An old binary started on a directory with volumes before the gate, and reported their pieces as absent.
  The label of a storage node now has version 2 from its first start.

With six nodes and 100 writes/s from old clients, the rolling restart had no error, and its longest write
took 59 ms on a busy machine (one run).

## Changes of slot

A store keeps one shard per piece, so a node that takes another slot overwrites its old shard. Deciding per
piece whether that is safe needs agreement between nodes that swap slots, so the map forbids it instead: a holder
keeps its slot until a complete change has removed it. Two further rules follow.

- With seven nodes, the only spare can be a former holder, and a lost member would block the change that frees it.
  A slot whose holders are all lost is therefore not required for completion.
- A delayed upload for the old slot can arrive after one for the new slot at a node with an old map. A put of
  another slot is refused if its epoch is older, or while a put of the previous slot is in progress.

## Repair

The old synchronizer copied from the peer that listed a piece, and marked a whole listing as damaged by one
corrupt copy. A shard needs four sources, and an orphan has fewer, so the coverage rule now also applies to the answers about
one piece. With k = 1 it is the old rule, so one state machine serves both schemes. Those answers must follow a seal:
otherwise five nodes can show three shards, and one of the five then acknowledges the fifth. A piece that cannot be decided
is deferred. Retrying its page instead would have stopped all repair behind one orphan while two members are down.

**Model check,** with the production state machine, one spare node, one piece and one wipe or rollback:

| Scheme | Changes (replace, restart, convert) | States | Result |
|---|---|---|---|
| 3 copies | 2 | 635,059 | safe and live; runs with the tests |
| 2+2 | 1 | 246,930 | safe and live; runs with the tests |
| 2+2 | 2 | 26,154,677 | safe and live |
| 4+2 | 1 | 17,463,145 | safe and live |

4+2 with two changes was not attempted. The repair of a piece is one step of the model, in which any one holder may be
silent. It detects five planted bugs for coded groups. The search for a changed slot first ran for four minutes without
a result. Members repaired in slot order, so the old shard was always copied before it was overwritten. They now repair in
node order, and that search has no faults.

The simulator first missed an acknowledgement at four shards in 270 seeds, because no episode cut off two members
and then lost a third disk. `lost-fifth-shard` does. Its first version missed the bug too, because it used a
partition, which spares the client that writes the long-lived pieces.

In 20,233 seeds, `incomplete-pieces` failed 14 times because it required every piece with four shards to be rebuilt. Such a piece is
not acknowledged, and five answers can show three shards, so repair may skip it. The episode now requires the rebuild from five
shards, of which one is wrong, and checks every stored shard of the other pieces. Another 17 seeds stalled a Raft group: a drain
made nodes with full disks voters, and their logs exhausted the reserve. Such a node now refuses to become a voter.

## Placement

A cluster of n nodes has n coded groups, so each node has exactly six. Five per node would leave most cluster sizes with
a remainder, and one group is then 20% of a node's load. Each coded group stores the IDs of the two replicated groups that follow its slots.
Deriving that from the members was rejected: with seven nodes, every triple is a subset of several coded groups. Existing
groups are adopted as subsets, so enabling coding on 300 nodes changes at most 5% of the replicated groups.

**Shrinking.** Refusing a drain below six nodes was the first plan. But a cluster of five that replaces a machine by adding
one and removing one could then never finish. Two slots on one node would survive one loss instead of two, and a store has
one shard per piece. A coded group is therefore converted to a replicated one, in an ordinary epoch change. Clients need no mixed
mode, because a node that still has a shard decodes for them. It does that in memory, since doubling the space is when disks fill.
