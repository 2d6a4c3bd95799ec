# Format version 3 changed after its first fixture

**Found by** the test of stored releases, and an independent test of the fixes to the nodes.

**Symptom.** Nodes could not decode a snapshot of bcd090e. A conditional write that bcd090e had refused as a false conflict was applied in the replay.

**Cause.** The fix of K17 added a positional field, and changed a limit at the same feature level.

**Fix.** The field has a snapshot item of its own. The replay still differs. bcd090e is no release, and b3dce38 never reaches that
level, so no further level was added.

**Tests.** `released_data_opens_whole_and_accepts_writes` failed for `bcd090e.tar.xz`.

**Cost.** A cluster of format version 3 that bcd090e wrote must be backed up and restored, not upgraded.
