# A clock that was reset to 1970 broke TLS

**Found by** an independent test of the operator's tools, with libfaketime.

**Symptom.** Nodes that started with such a clock elected no leader, and logged "certificate not valid yet".

**Cause.** Generated certificates are valid from 1975, the library's default.

**Fix.** A client verifies a certificate at that time or later. An earlier start in new certificates would not have helped existing clusters.

**Test.** `a_clock_that_was_reset_to_1970_accepts_a_node_certificate`. The original script passes.

**Cost.** None in speed or formats. A certificate from another CA still needs a clock within its validity.
