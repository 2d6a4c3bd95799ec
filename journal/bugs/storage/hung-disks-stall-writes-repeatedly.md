# Hung disks on two members stall writes every few seconds

**Symptom.** In the simulator, 12 clients wrote 48 times a second for 30 s while the disks of some storage nodes hung. The table has the
longest write of the last 15 s, when the nodes had detected the failure.

| Nodes with a hung disk | Before | After |
|---|---|---|
| 2 of 6 | 2.3 s | 12 ms |
| 4 of 12 | 7.8 s | 14 ms |
| 6 of 12 | 20 s; 58 of all 1,440 writes failed | 13 ms; none failed |

**Cause.** The queues of a hung disk stay full, so its node answered `Overloaded` for ever. A client repeats such a request instead of
avoiding the node, and its hedges have a small budget. It suspects the node after 2 s, but forgets that 5 s later.

**Fix.** A node whose disks have all failed answers `Refused` when its queues are full. That error does not count toward its own drain.

**Test.** `hung_disks_on_a_third_of_the_nodes_delay_no_write_once_they_are_detected`.

**Not covered.** In the first 15 s, writes still took up to 2.3, 5.3 and 6.3 s. With 4 of 6 hung, 42 writes failed (480 before):
an upload with an unanswered attempt hedges only within the client's preferred and reserve groups.
