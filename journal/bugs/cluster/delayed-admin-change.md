# A delayed `settings` or `token revoke` took effect a second time

**Found by** an independent test of the operator's tools.

**Symptom.** The first attempt arrived after the command had succeeded through another leader. It undid a later setting, or revoked a new token of the same name.

**Cause.** The requests were idempotent only while nothing else changed.

**Fix.** `ApplyAdminChange` carries the root leader's term and its count of such changes, and applies only if both still match. Drains, removals and activations use it too. The count is in the leader's memory, so no format changes.

**Tests.** `a_delayed_revocation_spares_a_later_token_of_the_same_name`.

**Cost.** One more round trip. These commands need a root leader of this release.
