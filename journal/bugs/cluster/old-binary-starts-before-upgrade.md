# An upgraded storage node accepted the binary of format version 2

**Found by** an independent test of upgrades.

**Symptom.** b3dce38 started until `piecelog upgrade`, although the manual says that it is refused. One rollback under load lost nothing.
`scripts/test-upgrade` failed from b3dce38 for this reason, and because it expected `--redundancy` to be refused, which holds only for format version 1.

**Cause.** A storage node's label still had format version 2.

**Fix.** The label gets the node's own format version at its first start. Supporting the return was rejected, because no test in CI can run both releases.

**Tests.** `a_label_of_format_version_1_is_raised_on_a_full_disk` checks the version, and `scripts/test-upgrade` passes from b3dce38.

**Cost.** A storage node can return to the previous release only with an empty disk.
