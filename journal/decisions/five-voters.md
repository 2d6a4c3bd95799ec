# Five voters, and voters across sites

## Problem

The loss of two log nodes stopped a group. Two known issues came from the number three: the two disks that remain after a failure can look
the same with and without a loss. With two halls, half of the groups had their majority in the hall that failed.

## The restart rule

[The rule](restart-rules.md) was: ask all other voters, or skip everything if one is silent and witnesses confirm the disk.

| Option for five voters | Result |
|---|---|
| Keep it | A disk that lost its last flushes skips all limits because one voter is silent, although three others could tell it. The known issue stays (`IntactDiskHasNoLimits`) |
| Ask any three of the other four | Unsafe (`QuorumOfOtherReportsSuffices`). This was the first guess, because such a set meets every quorum. But a silent leader still counts the lost acknowledgement, and later gets one from a voter that has already reported |
| The same, after those three have promised a higher term | Needs a bound on the terms in which the replica may have voted. Pre-votes give none. Not built |
| Ask all, except unavailable voters if the disk is confirmed, and keep the limits of the rest | Chosen. The waiver became an exemption, so there is one path for three and five voters |

A restored replica therefore waits while any voter is silent. The other three carry the group meanwhile.
Three further rules were needed:

- A new exemption begins a new round of reports. Otherwise a leader commits after the others have reported, and then stops (`ExemptionKeepsRound`).
- A voter that itself waits counts as unavailable. Otherwise its longer, uncommitted log blocks the three intact ones (`BlockedVoterSetsLimit`). That [lost commits](../bugs/raft/blocked-voter-is-ignored.md), so they now copy its log.
- Two voters that had both lost data rejected each other's reports forever. A quorum of caught-up voters now makes any report count.

The witnesses and the comparison of histories needed no change, because both work between pairs of nodes.

One wait remains: two voters miss several seconds, the power fails, and only they and one of the other three return. To them, that one looks the same if it was
restored from a volume snapshot. Resuming would make five voters less safe than three, so it waits for a fourth node.

### What the models cover

The unrestricted search of five voters was not attempted, because an estimate gave 100 million states for two terms.

| Model | Bounds | States |
|---|---|---|
| Restarts, exhaustive, safety | The first leader may stop, one voter may lose all data twice, one may campaign | 59,421, for detected and for undetected losses |
| Restarts, random, safety and liveness | Any actions, three terms, four faults of two unreliable voters | 10,000 executions |
| Memberships | Three to five to three voters, one loss | 446,161 |
| Memberships, an ignored test | One replacement among five, two losses | A minute |

Random executions alone were too weak: 20,000 found only two of the four defects above. The restricted search finds the other two.

## The cost

One machine with 32 cores, three alternating runs each, skewed offsets, 7 s of warm-up and 5 s measured. Both sides had the same nodes:

```sh
scripts/scoreboard.py compare BINARY --offsets skewed --rows D2,D3 --cluster-options="--nodes 17 --log-nodes 5 --log-replicas 5" --bench-options="--warmup 7s"
scripts/scoreboard.py compare BINARY --offsets skewed --rows D4 --rate 0 --cluster-options="--log-replicas 5" --bench-options="--warmup 7s"
```

| | Three voters | Five voters |
|---|---|---|
| Peak writes/s, data in memory | 31,500, 40,800, 36,200 | 36,900, 39,900, 37,500 |
| Steal time in those runs, % | 5.1, 0.5, 4.8 | 0.3, 0.2, 1.6 |
| At 15,000/s: p50, ms | 3.79, 3.65, 3.60 | 3.80, 3.68, 3.79 |
| p99, ms | 7.5, 6.6, 6.6 | 7.1, 6.4, 7.0 |
| CPU of the log nodes per write, µs | 181, 165, 165 | 230, 208, 225 |
| CPU of all nodes per write, µs | 628, 582, 579 | 664, 617, 651 |
| Peak writes/s of six nodes on one disk | 7,860, 7,790, 9,690 | 9,310, 10,060, 9,080 |

The pair of runs without steal differs by 2% in rate. Rate and latency stay within the noise, and the nodes use 6 to 12% more CPU, so five is the default given five domains.
Writes of up to 4 KiB pass through the log, so they cost more. That was not measured.

## Sites

No change may raise the number of voters that a site has beyond a minority, even to replace a lost voter. With 2+2 and a dead third site, every commit still
spans both halls. After a move to 3+2 it would not. Joint consensus keeps that true during a change.

The third site must be able to win an election, because it may have the only long log among the survivors. It is last in the order of timeouts, and hands over at once.

Two parts of the failover assumed three voters. A leader judged its network by its nearest voter, which is in its own hall. An isolated leader named its most
up-to-date follower as its successor, which is cut off with it. In the simulator, the other hall commits within 0.7 s after a power loss, and within 0.9 s after a partition in either direction.

A leader in an excluded hall passed its leadership to the third site, because only that may reach the other hall. If the other hall had failed too, the third site kept
it, and a test had been changed to avoid that sequence. The map shows such a failure only after seconds, so the leader now asks each voter whether it reaches a suitable one.

## Elections on machines that are short of CPU

[Log machines with 25 to 65% steal](../measurements/data-plane-on-machines.md) had about 200 elections in one run. A longer fixed timeout would slow every failover, and one that grows
after each false suspicion would slow the failover after a single pause. The timeouts therefore follow the third-longest gap between heartbeats in 30 s.

In the simulator, each of three idle nodes is paused half of the time, for exponentially distributed durations:

| Mean pause | Elections in 300 s, fixed timeouts | With the extension |
|---|---|---|
| 50 ms | 6 | 0 |
| 100 ms | 29 | 5 |
| 200 ms | 60 | 5 |

Just after such a period, a killed leader is still replaced within 0.45 s, and a silent one within 1.23 s. After 30 s, the latter is 0.48 s again. It was not measured on machines with steal.
