# Clones and renames failed while the root leader reached only one member of a log group

**Found by** an independent test of the core, with two links cut.

**Symptom.** Clones and replacing renames in that group ended with an unknown outcome for as long as the links were cut.

**Cause.** A log leader that the map lists as down hands its leadership over. It shared the rule of a stopping node, which
needs two other voters that are up, although it remains a voter itself.

**Fix.** One target suffices in that case.

**Test.** `the_only_member_that_the_root_leader_reaches_becomes_the_leader`.

**Cost.** One more leadership transfer during such a partition.
