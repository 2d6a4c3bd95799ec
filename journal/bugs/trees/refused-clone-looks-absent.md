# A refused clone gave `NotFound` after a failover

**Found by.** An independent test of the index limit.

**Symptom.** The error named the ID of the target, so the caller took its source for removed.

**Cause.** A failed clone leaves only a tombstone, which the repeated intent found.

**Fix.** From feature level 5, the repetition gives `Conflict`. The root group then records no result, and the request runs again with another file ID. Storing the error would have needed a record for each tombstone.

**Cost.** One more creation after a lost answer.

**Test.** `a_refused_clone_keeps_its_error_while_leaders_fail`.
