# Log groups are added online

**Problem.** The number of log groups was fixed at the formation, and files went to them in turn. With one full group of eight, 2 of 16 new
files refused their first write while `status` said healthy. Leaders were spread by number, so two busy groups could share a node for ever.

## Founding a group

A founder starts from an empty snapshot that names the voters. Doing so twice, after a restored disk or a delayed request, would let a
replica forget what it has acknowledged.

| Option | Result |
|---|---|
| The root leader sends a request to each founder | Not built. A delayed request can arrive after the group has moved on and the node has deleted its replica |
| One founder, which then adds voters as after a recovery | Not built. Its loss leaves a group that nobody can recover |
| The group is usable once a majority has founded it | Not built. Two lost founders would leave an unavailable group without files in the map for ever |
| **A forming group, which is finished by all founders or abandoned** | Chosen. A usable group is fully redundant from its first file, and `list_log_groups` hides the rest from all other code |

A formation takes 0.1 to 0.2 s in the simulator. The first version of its episode polled over the network, and missed it in 2 of 8 seeds.

A root group that is recovered from one replica may not know a group that has pieces. Reusing its ID would repeat piece IDs, so a recovery skips 64.
The pieces of such a group are never reclaimed. That needs a group that no surviving node has seen in a map.

## How many

One group per log node lets each lead one. A fixed ratio of 8 to 3 would give 1,000 nodes 2,667 groups, each of which costs every storage node work.
Groups for index space stop at 8 replicas per node, because an unlimited number would make `max_index_size` no bound for memory.

## Where new files go

| Option | Result |
|---|---|
| The root leader names the group in each creation | Not built. It changes the namespace's commands, and a new leader knows no load |
| The least loaded group | Not built. A job creates its files before it writes, so all would share a group |
| **In turn among the groups with the least pressure, which the map records** | Chosen. One more key in `choose_group` |

Leaders report once a second, and within 20 ms when their index crosses 80%. Polling by the root leader would be simpler, but a
limit of 2 MiB fills between two polls.

## Leaders

The load of a node is the commit rate of the groups that prefer it, not of those that it leads, so a transfer in progress causes no second one. The
balance by number moves only groups that are known to be idle: otherwise each new root leader, which knows no rates, would undo the moves for load.

Requiring that a move lowers the source's load by 20% was the first idea. It never moves one of eight equal groups. The rule is instead that the target
ends 20% below the source's old load. Tests run the planner on 160 random loads with 5% of noise, and on three busy groups whose rates vary from 0 to 200%.

**Not solved.** Several hot files in one group still share its leader, because a file never changes its group.
