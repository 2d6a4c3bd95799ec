# A `node remove --lost` that exited with 1 stayed in effect

**Found by** an independent test of the operator's tools.

**Symptom.** Exit code 1 means that nothing was applied. Two nodes nevertheless resumed later without the named one, and without its acknowledged writes.

**Cause.** A root replica without a leader must act on the declaration before it can be committed. It answered `NotLeader`, and remembered the declaration for ever.

**Fix.** A declaration that finds no leader exits with 3, and asks for a repetition. The replica forgets it 10 s after the last request.

**Tests.** `exit_codes_are_true_without_a_majority` and `a_declaration_of_loss_that_was_never_committed_expires`.

**Cost.** None.
