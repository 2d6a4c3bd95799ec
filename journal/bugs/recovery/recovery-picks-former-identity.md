# K117: `node recover` named a former identity

**Found by** an independent test of the operator's tools.

**Symptom.** With a lost predecessor of NAME in the map, the command never succeeded.

**Cause.** It took the last identity of the name, so that a repeated command would spare a running substitute.

**Fix.** It takes all identities of the name, except a current one that answers beside a lost one.

**Tests.** `a_recovery_names_the_current_identity_beside_a_lost_one`.

**Cost.** One probe of up to 3 s per name with several identities.
