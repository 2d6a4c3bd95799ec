# Requests during an election or an overload

**Problem.** [The full load collapsed](../measurements/data-plane-on-machines.md) with about 200 elections, and a log machine received five times the bytes of its commits.
Each waiting call repeated its request after an eighth of its age: 32 times in an election of 500 ms, and once a second for as long as it waited.
An open loop adds 50,000 waiting calls each second, so the repetitions grew with the backlog and delayed the heartbeats.

| Option | Requests in an election of 400 ms | With a backlog | Verdict |
|---|---|---|---|
| A longer backoff | About 18 per call (calculated) | Grows with it | Also lengthens every failover |
| One searching call per client and group | 32 for a lone call | Bounded | A client makes 1.4 calls a second to a group, so most calls are lone |
| The relay runs the whole call | 1 per call | Bounded | Helps only from 64 nodes, and a relay would no longer send each attempt once (I2) |
| **A member holds a small `WaitForLeader`, which relays merge; calls share their later attempts** | At most 8 for a lone call; 3 watches for 100 calls behind a relay | Does not grow | Chosen |

The figures of the last row are the limits that `crates/rpc/tests/group_calls/probes.rs` asserts.

**A wrong guess.** The gate first counted credits: two for each success, and none after any refusal. 200 calls then took 25 s to resume, because they
woke together, and the answer of a follower to a probe cancelled the credits. A success now wakes two waiting calls directly, and all resume within 1.1 s.

**Result.** [The full load](../measurements/full-load.md) ran at 50,000 writes/s with a log machine that lost 20 to 58% of its time. Two groups lost their
leader there, one of them twice, and no election caused another. The watches and the shared attempts were not measured apart.
