# A forward clock step revived a revoked token

**Found by** an independent test of the operator's tools, with libfaketime.

**Symptom.** The root leader's clock was 60 days ahead during one `token create`. Afterwards, a revoked token with a TTL of 30 days worked again,
and could not be revoked. b3dce38 does the same.

**Cause.** Each creation discarded all tokens that had expired a week earlier by that clock. Nodes verify a token by its signature and the list of revocations alone.

**Fix.** From feature level 3, a creation discards a token only at a limit of the registry, and then the one that expired first. `token ls` omits
the same tokens as before. Refusing all tokens up to the latest discarded expiry was rejected: after such a step, it would refuse every new token with a shorter TTL.

**Tests.** `a_clock_step_undoes_no_revocation` and `a_full_registry_discards_only_the_token_that_expired_first`. The original script passes.

**Cost.** Expired revocations stay in the cluster map, at about 10 bytes each, up to the limit of 100,000.

**Still open.** Below level 3, replicas must apply the command as b3dce38 does, so `a_clock_step_undoes_no_revocation_at_level_2` is expected to fail.
A full registry in which no token has really expired still discards one for each creation under such a clock.
