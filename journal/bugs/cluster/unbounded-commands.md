# Three commands grow with the limits of one client or file

**Suspected** in [bounded log work](../../decisions/bounded-log-work.md): ending a lease with 262,144 pins, completing a collective tag of 1,048,576 ranks, and
applying 524,288 runs in one block. The question was whether they stop a log group or cause an election.

Measured on a shared machine with a load of about three times its cores, so the times are high:

| Command | State machine alone, test build | Three node processes with two threads each, release build |
|---|---|---|
| End of a lease with about 262,000 pins | 183 ms | No election; calls on other files took at most 0.15 s |
| 524,288 runs in one block | 201 ms for the longest command | No election in three writes; at most 0.07 s |
| The last of 1,048,576 ranks | 825 ms | Not run, because each rank needs a waiting thread |

The first two stop no group, and are unchanged.

## The collective tag caused an election

**Symptom.** A program that sends each rank's request without waiting ran 1,048,576 ranks under 262,144 leases, on three node processes with two threads
each, in a release build and under the same load. The last rank took 1.1 s, the log group elected a new leader, and writes to other files waited for 2.3 s.
The node also stopped answering for its other group.

**Cause.** The command stored the result of every rank under the state lock. The applier held one thread, and the first reader blocked the other, so the node
sent no heartbeats.

**Failed attempt.** Storing the results in the order of their leases still took 0.7 to 0.9 s of CPU time, against 0.7 to 1.4 s.

**Fix.** Beyond 16,384 ranks, the results are stored in steps of 1,024, between which the applier releases the lock and its thread. All steps precede the next
command, so the log and the snapshots are unchanged, and no feature level is needed. A lookup sees the result at once, and a lease receives it before any other change.

| Three runs each, with 262,144, 524,000 and 1,024 leases | Last rank | Elections | Runs with a failed exchange between nodes |
|---|---|---|---|
| Before, release build | 1.1, 2.1 and 2.1 s | 1 | 3 |
| After, test build | 1.1, 2.5 and 4.1 s | 0 | 0 |

**Tests.** `large_collective_tags.rs` and `other_tasks_read_the_state_between_the_steps_of_a_command`.

**Cost.** The group's commits still wait for all steps. A million requests that really wait, and so wake at once, were not tested.
