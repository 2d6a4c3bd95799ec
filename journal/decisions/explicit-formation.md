# Only a command forms a cluster

## Problem

Seeds with empty disks have the same inputs at a first start and after the loss of all their disks. A deadline of 24 hours left the first day
open, and a second formation had the tokens and file IDs of the first.

## Options

| Option | Result |
|---|---|
| A deadline, and a wait of 8 s for announcements | Removed. A partition on the first day formed a second cluster |
| A flag that a formed node ignores | It stays in the unit file, which was the reason to reject a flag at first |
| A marker beside the node's file | It does not survive a replaced machine, and that directory is read-only |
| **A flag that a formed node refuses** | Chosen. The first restart reveals a flag that was left in place, while the data still exists |

Any one seed may have the flag, so that an operator need not know which is the coordinator. `cluster up` records that its cluster has formed.

## Identity

`identity` has the node's name, and a start with another node's file is refused, which loses nothing. The machine ID is in `addresses`, beside
the ctime that detects file-level copies, so that deleting that one file confirms either kind of move. A host name was rejected as a machine
ID, because containers change it at every start.

A relative data directory in a node's file is accepted only if it exists. Refusing all of them would have stopped working nodes, and expanding
`~` would have moved the directory of a node that already has its data under that literal name.
