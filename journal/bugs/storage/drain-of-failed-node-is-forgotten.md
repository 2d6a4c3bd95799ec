# `node drain` of a node that had drained itself was forgotten

**Found by** an independent test of the operator's tools.

**Symptom.** A node drained itself after its only disk had failed. `node drain` then exited with 0, but the node became active with a new disk.

**Cause.** A regression of the [fix for cancelled removals](drain-cancels-removal.md): the leader logged no drain of any draining
node, so the root group kept the mark of a drain that ends with the disk fault.

**Fix.** The leader omits the command only if an operator has caused the drain.

**Test.** `an_operators_drain_outlasts_the_own_drain_of_a_node`, with a recovered and with a new disk, fails without the fix.

**Cost.** None.
