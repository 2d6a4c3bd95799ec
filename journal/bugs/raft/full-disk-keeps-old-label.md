# A node that was upgraded on a full disk later accepted the old binary

**Found by** an independent test of the operator's tools.

**Symptom.** The binary of format version 1 started, and took the pieces in volumes for absent.

**Cause.** Replacing the label needs space, and a failure only gave a warning.

**Fix.** The label is overwritten in place, and a failure is an error. A node rewrites a label that a power loss has torn.

**Tests.** `a_label_of_format_version_1_is_raised_on_a_full_disk`.

**Cost.** On a full copy-on-write file system, the first start after an upgrade from format version 1 fails.
