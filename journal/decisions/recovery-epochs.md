# A recovery begins a new epoch

## Problem

`node recover` continued from a survivor as if it knew everything but a bounded number of entries. Five faults followed from that:
a token whose creation was lost stayed valid, a revocation was undone, a write was acknowledged on one disk, a recovery that was
repeated from a copy of the survivor reused version numbers, and a tag that the survivor knew was unreadable because its pieces had
been compacted and reclaimed. Each earlier fix restored one kind of lost state.

## Tokens

The map has an epoch, and a token is valid only in its own. A formation and a recovery of the root group each draw one.

| Option | Result |
|---|---|
| List the tokens that have connected | Removed. It cannot show a token before its first use |
| Mix the epoch into the signature | A node with an older map could not tell a new token from a forged one, and would refuse it for good |
| **The epoch in the claims** | Chosen. Such a node answers with a retriable refusal |

The command rebuilds the root group last and gets the new token in that response, so it never locks itself out. A recovery of log groups
alone loses no token, and ends none. URLs and pickles carry the same ID, which is simpler than proving that no file ID repeats in 40 bits.

## Numbers

| Source of the skip | Result |
|---|---|
| A constant, 2^32 | Two recoveries of one state give the same versions, and the same lease IDs, and thus piece IDs |
| A count of recoveries in the map | It is lost with the other nodes. File IDs use it, because a colliding file can only be on a node that has the map |
| Random | Unique, but a repetition may continue below the first. Death queue cursors and map versions then never catch up |
| The time in microseconds | Ordered and below 2^53, but a reset clock repeats it |
| **The time if it is at least 2^32 ahead, and else 2^32 plus 44 random bits** | Chosen. With a useless clock, n lost versions collide with a probability of n / 2^44 |

A replica that starts as the only voter skips again, because no peer can show that its disk was restored. The root group does not, since that
would end the admin token at a restart. Two epochs within 72 minutes therefore give random numbers, and a later recovery from a copy that
precedes both never reclaims their pieces. Nanoseconds would avoid that, but lease IDs appear in JSON.

## Dead data

| Option | Result |
|---|---|
| Suspend compaction while a voter is down | Misses the images before the failure is noticed |
| Log an image, and apply it once all voters have it | The staged image must hold its version and can never be dropped, and reads stay fragmented during the outage |
| Keep the replaced entries in the index | Needs a third state in pruning and in the search for dead chunks, and a second escape for the index limit |
| **Storage nodes wait before they delete** | Chosen. One request per batch asks the leader whether all voters have logged its commit index |

The last option changes no replicated state, costs no index memory, and also covers overwrites and removals. Its cost is that a log node which
is down and not replaced lets storage nodes fill to 75%, where they stop waiting. The earlier entry
rejected this design because it assumed that the wait has no limit.

The first version was wrong, and passed its directed test. A storage node waited with a batch of dead pieces, and the recovered group, whose only
voter had logged everything, released it. The simulator found that in 3 of 20 seeds. The answer now names the group's epoch, and a node asks for
the deaths again when that has changed.
