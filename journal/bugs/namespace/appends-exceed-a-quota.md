# Appends exceed a quota

**Symptom.** Without any fault, concurrent appends filled a quota of 157,000 bytes with 161,000.

**Cause.** A grant set the allowance of the log group. What that group had spent of its old allowance since the round that read it was therefore granted twice.

**Fix.** The root leader counts the old allowance of the requesting group like that of any other. That is safe whether a grant sets the allowance, as in format 4, or adds to it.
A first fix changed what the logged command does without a feature level, so replicas of two releases would have diverged.

**Test.** `appends_during_a_grant_do_not_exceed_a_quota`.
