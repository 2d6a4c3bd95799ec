# An upgraded node accepts the binary of format version 2 (open)

**Found by** an independent test of upgrades.

**Symptom.** b3dce38 starts until `piecelog upgrade`, although the manual says that it is refused. One rollback under load lost nothing. `scripts/test-upgrade` fails from b3dce38 for this reason, and because it expects `--redundancy` to be refused.

**Cause.** A storage node's label still has format version 2.

**Fix.** Not tried.

**Tests.** None yet.

**Cost.** None.
