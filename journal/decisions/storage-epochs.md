# Storage epochs, comparison and reclamation

## Epoch changes

**Problem.** Every restart of a storage node may be a rollback, so it begins new epochs. A cluster of
three nodes has one group, so any pause of that group stalls every writer. The limit is 100 ms.

The starting design sealed the old epoch durably on two members, marked the new one writable in the
cluster map, and used the disk witness to let a bare majority proceed. We did not build it: it puts
two root commits, two map distributions and an fsync between the last old upload and the first new
one. What we built instead:

| Choice | What it removes |
|---|---|
| A new epoch is writable at once. Safety needs the seal only before the *listing*. | The pause, and one root command |
| A node seals by learning a later map, and a restart seals everything before it. | The seal file, which a rollback could have undone anyway |
| An epoch is the map version in which it began. | Per-group state: one number tells a node which epochs it has lived through |
| A node accepts epochs that it does not know yet. | The wait for the slower member's map |
| Each member lists and copies for itself. | A coordinator, and its failover |
| No witness. | A fault case, see below |

Without the witness, two restarted members accept writes and copy everything to a replacement, but
the change stays incomplete until the third returns or is declared lost. That costs an entry in the
map and a line in `status`, and a drain of such a group waits too. In exchange, no piece is given up
on indirect evidence.

Accepting unknown epochs introduced a race: a node that is removed and added again can receive an
upload of the newest epoch, then the intermediate map, and drop the piece. A drop now requires a map
at least as new as every accepted upload. The model detects the bug when that rule is removed.

**Model check** (`storage/coverage/model.rs`, with the production functions for coverage and for
beginning an epoch; four nodes, one piece, one wipe or rollback):

| Changes | Members listing at once | States | Result |
|---|---|---|---|
| 2 | 1 | 709,428 | safe and live; runs with the tests |
| 2 | 3 | 5,436,708 | safe and live |
| 3 | 1 | 25,399,533 | safe and live |

It detects eight planted bugs. The first model let each node learn each map version in a step of its
own, and did not finish in 50 s. Learning only restricts uploads, so nodes now learn as late as they
can. One planted bug (accepting an old epoch after a restart) went undetected at first, because the
model gave a restarted node the latest map.

A draining member at first left only healthy groups. A simulated disk that stayed full showed that an
incomplete change can last for ever, and draining the full node would not have helped. The condition
protected nothing, since a former member keeps its pieces until completion, so it was removed.

## Comparing piece sets

Digests of piece sets were rejected on paper: members receive and delete pieces at different times,
so under load no digests match. Each node instead keeps the IDs of 15 s of arrivals, which peers
read by cursor once a second. Entries younger than a second are withheld, because their third copy is
usually in flight. A full listing runs once per epoch, after a gap, and hourly.

A node received 20 such requests a second with 30, 300 and 1,000 storage nodes, idle or loaded.

## Reclamation

A late third copy can arrive after the node has passed its death in the queue, and a lagging replica
can then call it live. The state query therefore carries the node's cursors, and a replica that is
behind them answers "unsettled".

At 1,000 writes/s on 30 nodes, the log groups received 7 queue reads and 12 state queries per node
and second. At 2,000 writes/s on 300 nodes, they received 8 and 6. A node without pieces sends none.

## Placement

The first rebalancer took members from any node that had at least two groups more than the new
one. Adding a node to 100 then caused more than the necessary 10 changes, because some donors had to
be refilled. Donors are now taken in descending order of their group count.
