# Three commands grow with the limits of one client or file

**Suspected** in [bounded log work](bounded-log-work.md): ending a lease with 262,144 pins, completing a collective tag of 1,048,576 ranks, and
applying 524,288 runs in one block. The question was whether they stop a log group or cause an election.

Measured on a shared machine with a load of about three times its cores, so the times are high:

| Command | State machine alone, test build | Three node processes with two threads each, release build |
|---|---|---|
| End of a lease with about 262,000 pins | 183 ms | No election; calls on other files took at most 0.15 s |
| 524,288 runs in one block | 201 ms for the longest command | No election in three writes; at most 0.07 s |
| The last of 1,048,576 ranks | 825 ms | Not run, because each rank needs a waiting thread |

None stops its group, and nothing was changed. The last exceeds the election timeout in this build. The Raft driver does not wait for the
applier, but an election is not ruled out if requests that wait for the state occupy every thread.
