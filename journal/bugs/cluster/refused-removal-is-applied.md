# A refused `node remove --lost` was applied

**Found by** an independent test of sites. The root leader was cut off from a running node. The command exited with 1 and "the node answers", and the node then became lost.

**Cause.** Every root replica probed the node, and its refusal was final for the client, while the leader's probe was still waiting for its timeout.

**Fix.** A follower that knows a leader only names it. A replica without a leader must still probe, so the client takes a refusal for proof only if no other attempt is unanswered, or
was acted on by such a replica. That alone still declared the running node lost, only with an honest exit code, so the client first probes the node itself.

The other administrative requests were checked for the same mistake:

| Request | Result |
|---|---|
| Other changes of nodes, settings, revocations | A refusal after a missed revision counted as "not applied", although the request's own duplicate may have caused the miss. It is an unknown outcome now |
| `pin release` by file ID | It asks every log group, and one group's timeout hid another's release. It is an unknown outcome now |
| Creation of a token, release of holds | Only the leader's state refuses them, and a repetition gets the same answer |

**Cost.** Up to 3 s more for a silent node. A change that is refused after a concurrent one has an unknown outcome, with the cause in its message.

**Tests.** `a_refused_declaration_of_a_loss_is_not_applied`, `a_follower_leaves_the_refusal_of_a_declaration_of_a_loss_to_the_leader` and `a_release_of_pins_that_fails_in_another_group_has_an_unknown_outcome`.
