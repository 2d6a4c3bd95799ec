# Replicas prove their history and their state

**Problem.** Raft identifies an entry by its term and index. After a rollback of two disks, a voter kept the other history,
counted as caught up, answered reads from it, and told storage nodes which pieces were dead. Only `fsck` could notice, and only
from the latest version of each file. Separately, a replica with a corrupt snapshot reported no membership, and so
let former members revive an old one.

## The history

| Option | Result |
|---|---|
| Each replica hashes its own entries | Rejected. Snapshots of format 3 are at different indexes, so the chains would have different starts |
| A chain that restarts in each term | Rejected. It needs no mark for old entries, but two forks look equal after one more election |
| A hash of the last entry only | The model finds undetected forks: a snapshot discards the entry to compare, and the leader then overwrites the only copy |
| No random number | The model finds undetected forks: both leaders of a term begin with the same empty entry |
| **The leader assigns the hash, adds a random number in each term, and snapshots keep the first entry of 64 terms** | Chosen. Old entries have the hash 0 on every replica |

An append that contradicts a committed entry is dropped, but is no proof of a fork. A replica can learn a commit from a probe without the
term that committed it, and then hear a deposed leader. Only two committed entries, or two hashes at one position, are proof.

## The state

| Option | Result |
|---|---|
| Hash the snapshot | Rejected. An added field changes it, and so can a conversion of old snapshots at different indexes |
| Update a digest in `apply` | Rejected for now. It puts work into every commit, and misses corruption of the state at rest |
| **Sum the hashes of logical records, on a copy-on-write clone, at a logged index** | Chosen. A sum lets a later release reuse the digests of unchanged files |

For one file with 1,000,000 writes of 4 KiB, the capture took 4 to 19 µs, and the digest 216 to 295 ms of CPU time. Encoding the snapshot took 147 to 171 ms
(three runs, the test profile, a loaded machine). The pause of 100 times that duration bounds periodic checks at 1% of a core for each group.
The effect on the commit rate was not measured. The digest omits locks, pins, stored results and timers.

## Who is wrong

The first design blamed a follower that differs from its leader. That stops both healthy replicas if the leader is the
corrupt one. Now two replicas that differ ignore each other, and one without a majority refuses service. Nothing repairs itself, because
the minority can hold acknowledged writes. A replica in an undecided conflict sends no snapshot, which would make its state the majority's.

`fsck` no longer compares files one by one, so it names nodes and groups, not paths.

## The membership

Each record of the write-ahead log now holds the membership, and a removal is logged before the snapshot is deleted. A deleted snapshot is thus
damage again, not a removal. Adding lost snapshots to the membership model gave a counterexample in 18 steps, because the model lacked the driver's rule that a
replica waits for the commits that it has lost. That rule moved into `Recovery`, which the model runs.

## A sole voter

An independent test restored, or damaged the log of, the survivor of a recovery after its group had grown. It led alone, confirmed itself as a quorum of one, and storage
nodes deleted acknowledged data on its word. The restart rules assume that another voter has stored the next membership, and no model had a group of one.
A sole voter that may have lost data now waits for a later membership or an operator, and it wins no conflict.

That left a volume snapshot of the sole voter, which shows no sign of a rollback. Started 60 s before the other two voters, it made all three storage nodes delete an acknowledged
write, in both runs. A sole voter therefore names no dead piece. That costs little, since it accepts no writes. Refusing only `WaitForAllVoters` would not suffice, because a
storage node that drains or is short of space does not ask.

## What stays

The third member reports a lost commit only if it had logged the commit index, which takes up to 0.1 s. Before that, its disk
equals that of a leader whose entry reached nobody. Closing the gap needs a second fsync before each acknowledgement.

The first simulator episode of a fork failed in 11 of 15 seeds. The guess was that the forked replica published its map. The episode had in fact
left one client connected to the other history. Such a client keeps a map that it never replaces, which is why the repair restarts clients.
