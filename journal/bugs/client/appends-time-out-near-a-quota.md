# Appends near a quota waited until their timeout

**Found by** `crates/faults/tests/promises/run 104`. Nine writers of one client filled three quotas, and an append failed after 60 s with `OutcomeUnknownError`.

Near a limit, each append needs its own grant, and the root leader reserves that for 2 s. Three causes kept requests from using it:

1. The refusal was a plain `Refused`, which a client takes for an outage. Its attempts then rotate through the members and pass the `RetryGate`, so a request reached the leader after its
   grant had gone to another log group. The client now recognizes this refusal, and repeats the request at the leader within 1 s. The cost is that each such call keeps its own attempts while the root group is down.
2. Each attempt counted as a demand of its own, so one request reserved all remaining room.
3. A log leader abandoned `RequestAllowance` after 3 s, although the root leader serves one at a time. It now waits for 30 s.

**A wrong guess** was that the first change would suffice: `no_append_times_out_while_one_client_fills_several_quotas` still timed out. The other two were measured only together.

The slowest append of that test, in simulated time, with six writers per quota:

| Latency added per node | Quotas | Slowest append |
|---|---|---|
| 10 ms | 4 | 12.2 s; before, a timeout at 60 s |
| 10 ms | 1 | 2.5 s |
| 2 ms | 4 | 2.1 s |
| 2 ms | 16 | 8.8 s |
| 10 ms | 16 | Still a timeout |
| 50 ms | 4 | Still a timeout |

The wait thus grows with the number of quotas that are nearly full, because all of them share one sequence of rounds. The [ledger](../quotas/serial-grants.md) has since removed that.
On real processes, it recurred while halls failed on an overloaded machine, where the median write took 0.2 s.
