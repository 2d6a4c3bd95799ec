# Before the upgrade, one handover blocks all removals (open)

**Found by** an independent test of `removal-ignores-handover.md`, whose fix caused it.

**Symptom.** At format version 2, a removed node fails during its handover. `node remove` of another, empty node then waits
without end, `piecelog upgrade` is refused, and no message named the way out. No data is lost.

**Cause.** The only command that b3dce38 can apply, `DropDepartedNodes`, drops all removed nodes that have no group.

**No fix.** A selective command would make replicas diverge from b3dce38. Cancelling the other removals around the drop takes
three commands, so a failover between them would lose an operator's removal. Dropping all nodes would restore the loss of data.
The waiting command now advises starting the node or `node remove --lost`.

**Test.** `a_handover_delays_no_other_removal_at_level_2` is expected to fail, and its counterpart at level 3 passes.

**Cost.** Before the upgrade, a removed node that is down during its handover keeps all other removed and lost nodes in the map, and blocks `piecelog upgrade`,
until an operator starts it or declares it lost. The groups still replace those nodes at once. Only a message changed, which costs nothing.
