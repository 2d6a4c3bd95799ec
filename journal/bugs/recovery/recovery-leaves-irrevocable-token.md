# A token whose creation a recovery lost could not be revoked (partly open)

**Found by** an independent test of the operator's tools.

**Symptom.** The survivor of `node recover` had missed a `token create`. The token still wrote, `token ls` lacked it, and `token revoke` did not
know its name.

**Cause.** A node accepts any signed token that the map does not list as revoked. Only the root group had the token's name and ID.

**Fix.** `token ls` also asks every node for the tokens that have connected, and lists the unregistered ones as `unknown-ID`.
`token revoke` registers such a name first. Both commands exist in every format, so this needs no upgrade.

**Open.** No node knows of such a token before its first use.

| Rejected design | Why |
|---|---|
| The map lists the valid tokens | A node with an older map would refuse a new token, and cannot tell it from a lost one |
| Tokens and the map carry a number that each recovery raises | It would close the gap, but changes both formats, and ends the operator's own token in the middle of `node recover` if that is among the lost |
| The root group revokes each unknown token that a node reports | The same lockout, and the first requests still pass |

**Tests.** `a_token_whose_creation_was_lost_can_be_listed_and_revoked_once_it_is_used`. `a_token_whose_creation_was_lost_is_listed_or_refused`
is expected to fail.

**Cost.** `token ls` connects to every node, and waits up to 3 s for one that is silent but not yet listed as down.
