# Detours to an unreachable leader

A client that reached both followers but not the leader got nothing: the followers named the leader, and
the client kept waiting for it. Relays existed, but only from 64 nodes on and for nine request types.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Result |
|---|---|
| A follower always forwards, instead of naming the leader | Clients probe followers every 120 ms while a leader is slow, so each probe would become a duplicate on an overloaded leader |
| Relays in clusters of every size | One more round trip for every commit, and the chosen relay may itself be the unreachable node |
| A longer list of relayed requests | Each new request type would have to be added, and an omission shows only in a partition |
| The client sends a keepalive to the leader when a follower names it, and asks that follower to relay if it stays unanswered | Chosen. A node relays every request of clients that it has a handler for |

The client remembers the relay for each node, so only the first call pays for the detection.

## Measurements

The longest first call after the partition began, over eight scenarios in virtual time
(`crates/server/tests/cluster/detours.rs`):

| Call | ms |
|---|---|
| Write; pin and read; create, remove and list | 226; 246; 238 |
| `status`; `fsck`; `settings` | 213; 233; 304 |
| A new client connects, writes and reads | 303 |
| An open long poll; a collective tag | 850; 860 |

With three real nodes in network namespaces, on a busy machine, `put`, `read`, `status`, `fsck` and `settings`
took at most 374 ms while the packets to any one node were dropped (one run of each).

## Costs

- Long polls probed a follower once a second, which cannot meet a limit of 1 s. They now probe every 750 ms,
  and each probe adds a keepalive to the leader. A waiting client thus sends 2.7 frames a second instead of 1.
- Long polls bypass the relay's batches, because an unanswered batch delays later commits by up to 20 ms.
- A leader saw a relayed read as a node's, so it [did not count](../bugs/rpc/relayed-reads-do-not-count.md) toward compaction.
