# K63: a replaced machine took its name back

**Found by** an independent test of the operator's tools.

**Symptom.** The old machine booted, and when its substitute restarted, the intact substitute was declared lost. With one replaced disk elsewhere, acknowledged writes were gone.

**Cause.** Told that it was lost, the old machine took a new identity and retried its registration for ever. The root refused only while the owner of the name was up.

**Fix.** A lost identity first reads the root leader's map. If a member at another address has its name, it records that in the file `addresses` and exits, and later starts fail. An empty node does the same if the owner of its name answers a probe. Both are decided on the node, so they need no format version.

**Tests.** `a_replaced_or_copied_machine_that_boots_again_stops` and `an_empty_node_with_the_name_of_a_running_one_never_displaces_it` in `crates/server/tests/cluster/replaced_machines.rs`.

**Cost.** A substitute that is started before its predecessor stops no longer waits: it exits, and its data directories must be emptied.

**Not changed.** An empty node that first starts while the owner of its name is down still replaces it. That is the manual's procedure for replacing a machine, so it counts as the operator's request.

The manual first said that deleting `addresses` revives a replaced machine. An independent test showed that this holds only for a copied one.
