# `rotate-ca` rounded the limits in node files

**Found by** an independent test of the operator's tools.

**Symptom.** 1160GB became 1.1 TiB.

**Cause.** The limits were written in their rounded text form.

**Fix.** They are written in bytes.

**Tests.** `a_rotation_of_the_ca_covers_added_nodes_and_keeps_limits`.

**Cost.** None.
