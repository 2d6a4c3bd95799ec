# Three commands grow with the limits of one client or file

**Suspected** in [bounded log work](bounded-log-work.md): ending a lease with 262,144 pins, completing a collective tag of 1,048,576 ranks, and
applying 524,288 runs in one block. The question was whether they stop a log group or cause an election.

By reading, each is linear or nearly so in its limit, and the applier runs on another task than the Raft driver, which does not wait for it.
They should therefore only delay the group's other commands. They were not run at those sizes, and nothing was changed.
