# K105: `status --check` passed with a closed output

**Found by** an independent test of the bindings.

**Symptom.** It exited with 0 for an unavailable cluster.

**Cause.** The closed pipe ended the command, successfully, before the check.

**Fix.** The check comes first.

**Tests.** `exit_codes_are_true_without_a_majority`.

**Cost.** None.
