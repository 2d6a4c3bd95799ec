# A repeated `ReleasePins` ended pins that were taken afterwards

**Found by** an independent test, as a lead from reading the code.

**Symptom.** If the response to `pin release` was lost, its retry also ended the pins that readers had taken since. A delayed attempt could do so
after the command had returned.

**Cause.** Each attempt selected the pins again.

**Fix.** From format version 3, the command first gets the IDs of the pins, and then releases those IDs. A timed pin has no unique ID until its
duration starts, so the selection waits for that.

**Test.** `a_repeated_release_request_keeps_later_pins`.

**Cost.** One more round trip; not timed. Before `piecelog upgrade`, the command still sends the old request.
