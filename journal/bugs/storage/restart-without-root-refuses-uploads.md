# Without a root majority, a restarted storage node refuses uploads (open)

**Found by** an independent test of the core. b3dce38 has it too. No data is lost.

**Symptom.** Two members of the root group are down, and two of three storage nodes restart. A write to an open file then failed at its timeout with
"has not rejoined its storage groups yet", although `docs/concepts/guarantees.md` promises that open files can be written. It succeeded 1 s after the root group had returned.

**Cause.** A restarted node may have an old disk, so it seals every epoch that began before its start (I9). Only the root group begins a new one.

**No fix** was tried. Accepting uploads in the old epoch would undo a seal that the node may have given before its restart, so a change could complete without an acknowledged piece.
Avoiding that needs durable seals, and proof that the disk is not an old copy.

**Test.** `open_files_stay_writable_after_restarts_without_the_root_group` is expected to fail.

**Cost.** Each storage node that restarts during such an outage takes no uploads until its end. Reads are unaffected.
