# The return of a token key undid later revocations

**Found by** an independent test of the operator's tools: a token that was revoked after a change of `cluster.token` worked again once that change was rolled back.

**Cause.** The revocation marked the token only in the registry of the current key, and the return of the first key replaced that registry.

**Fix.** From feature level 5, a returning registry takes the revocations of all others. **Cost:** none.

**Test.** `a_revocation_under_a_later_key_survives_the_return_of_the_first`.
