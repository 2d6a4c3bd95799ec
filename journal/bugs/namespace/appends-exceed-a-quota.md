# Appends exceed a quota

**Symptom.** Without any fault, concurrent appends filled a quota of 157,000 bytes with 161,000.

**Cause.** A grant set the allowance of the log group. What that group had spent of its old allowance since the round that read it was therefore granted twice.

**Fix.** A grant adds the difference to the allowance that the round has read.

**Test.** `appends_during_a_grant_do_not_exceed_a_quota`.
