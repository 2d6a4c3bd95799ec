# The data plane on separate machines

**Question.** On one machine, clients and nodes compete for the same cores, and no packet crosses a network. What peak do six
storage machines with 3 cores reach, against 97b0e16? The smallest cluster that answers it has 3 log, 6 storage and 4 client machines.

**Second question.** Do the two stalls of [the run at full size](where-the-time-goes.md) remain, and does a step of 2 GB from 12,000 ranks end?
One machine cannot hold those connections and disks. The smallest cluster is the same as in that run.
