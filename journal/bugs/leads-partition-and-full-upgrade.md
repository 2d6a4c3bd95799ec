# Two leads that break no promise

## `status` is healthy while storage nodes are cut off only from each other

Three log nodes and three storage nodes ran in their own network namespaces, with all links between the storage nodes cut.

| Step | `status` | `fsck` |
|---|---|---|
| A client writes 4 pieces | healthy | 3 copies each |
| A client that cannot reach one node writes 4 more | healthy | 4 pending third copies |
| Another storage node is killed, and all data is read | | |
| That node restarts | degraded: a group is copying pieces | 4 pending |
| The links return | healthy | 0 pending |

`healthy` promises that every node answers, has caught up and reaches the root leader. A missing third copy needs a second fault, since
clients upload to all members, and `fsck` reports it. Reporting the links themselves would need a new request, and was left out.

## A node with a full store of format version 1 stayed unready

The first release filled the disks, and the nodes restarted one by one with the current code. The first one stayed unready for 90 s in 3 of 4
runs, with `storage group 0 is synchronizing`. In each, a full member lacked between 1 and 584 pieces that the two others had acknowledged,
so the change that a restart begins could not complete. `status` and `fsck` named that member, and advised adding nodes or removing data.

Neither the format nor the upgrade matters: with one smaller disk, the same happened to clusters that only ever ran the previous release or
the current code. Reads worked, and the node was ready within 4 s of the removal of a file. The answer is right, because stopping
another node would leave those pieces with one copy. The upgrade procedure now says so.
