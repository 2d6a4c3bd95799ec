# Conclusive checks of histories

## Problem

The simulator and the fault tests accepted an inconclusive check, so a wrong byte near a fault, or a read that failed without one, could pass.
Requiring a pass would have made the tests depend on the machine's load, for two reasons: a read on real machines can exceed its
500 ms timeout without a bug, and a burst of unknown outcomes can exceed the replay's 2,000 states.

## Failed reads

| Option | Result |
|---|---|
| Fail on every failed read without a fault | Not built. It is a latency target of 500 ms on a loaded machine, and still accepts every failure during a fault |
| Measure the overload, and excuse reads during it | Not built. A monitor thread does not see the starvation of one node or the stall of one disk |
| Raise the timeout of all clients | Not built. Faults would cause no unknown outcomes, which the writes need |
| Add readers whose timeout outlasts every fault | Chosen |

Each recording process has a client with a timeout of 180 s that only reads the files of the other clients. Neither a fault nor load
explains a failure, so each is a violation. For the clients with the short timeout, a failure without a fault is a violation unless it is
`Unavailable` and came after the timeout. Such timeouts are counted, and their versions are read again as before. In two recorded
histories, all 153 reads that failed with `Unavailable` had reached their timeout, also during faults.

The long timeout exists only for the Rust client. A stall of a few seconds without a fault remains the simulator's to find.

## Too many states

| Option | Result |
|---|---|
| A higher limit | Not built. With 60 candidates, 100 times the limit gains one version |
| A set of possible values for each byte | Not built. An unknown append may lie at any offset, so nearly every value is possible |
| Undo the writes backward from the next read, and discard the states that cannot reach it | Chosen (`checks/lookahead.rs`) |

A wrong candidate for the last version contradicts the read at once, so the backward pass branches little. It runs only when the limit is exceeded.
On the 200 histories of `tests/histories/generated.rs`, which have about 12 concurrent unknown writes each:

| | Without the lookahead | With it |
|---|---|---|
| Correct histories that pass | 128 | 186 |
| Histories with a wrong byte that are a violation | 129 | 196 |

The others are inconclusive. With the lookahead forced for every version, 5,000 correct histories and two recorded ones gave no violation.

**A wrong guess.** We expected that a lost write beside a fault was often missed. The old checker found all 276 that we inserted within
200 ms of an unknown outcome in two recorded histories, and all seeds of the simulator's tests were already conclusive. The lookahead is a margin for heavier faults.

**Limit.** If later writes hide the order of many unknown ones from every read, the result is still inconclusive.
