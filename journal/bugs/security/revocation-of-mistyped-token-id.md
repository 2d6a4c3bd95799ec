# `token revoke` succeeded for a mistyped `unknown-ID`

**Found by** an independent test, as a lead. The command reported success, and the intended token stayed valid.

**Cause.** The root group cannot know [a token whose creation was lost](../recovery/recovery-leaves-irrevocable-token.md), so it registers and revokes any ID.

**Fix.** The command first requires that `token ls` lists such a name.

**Test.** `a_token_whose_creation_was_lost_can_be_listed_and_revoked_once_it_is_used`.

**Cost.** If all nodes that have seen the token are down or have restarted, the command fails until the token connects again.
