# K133: revoked and invalidated tokens stayed in the registry

**Found by** independent tests of the gateway and of upgrades.

**Symptom.** After 9,999 revocations, no token could ever be created. After a change of `cluster.token`, `token ls` listed the refused tokens as valid.

**Cause.** Revoked tokens counted toward the limit, and the registry did not know the signing key.

**Fix.** At feature level 3, only unrevoked tokens count toward the 10,000, and a new key discards the revoked ones and marks the others as expired.

**Tests.** `revoked_tokens_do_not_count_toward_the_limit_from_level_3` and `replacing_a_leaked_node_token_invalidates_client_tokens_and_keeps_the_data`.

**Cost.** Nodes verify tokens without the root, so the map must list each revoked token that has not expired, at about 10 bytes each. Those are limited to 100,000; a new `cluster.token` resets that.
