# Restoring an earlier `cluster.token` made revoked tokens valid

**Found by** an independent test of the fixes to membership.

**Symptom.** The token worked, and could not be revoked again.

**Cause.** A regression of K133's fix, which discarded the revocations of the old key.

**Fix.** The root keeps each earlier key's tokens, outside the map, and restores them with the key.

**Tests.** `a_restored_token_key_restores_its_revocations`.

**Cost.** The root's snapshot grows by one registry per change of the key.
