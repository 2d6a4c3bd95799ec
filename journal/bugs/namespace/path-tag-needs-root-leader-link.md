# `tag add` and `restore` needed a link between the log leader and the root leader

**Found by** an independent test of the fixes to the servers, before their release.

**Symptom.** While the root leader was cut off from all members of a log group, both commands failed for its files. So did `create`, as in b3dce38.

**Cause.** A regression of the log leader's confirmation of the path. Nodes take no detours. The root leader's confirmation of leases had the same dependency.

**Fix.** After 200 ms without an answer, both confirmations are also sent through the other hosts of the root group. Opening the clients' relays to nodes was
rejected: a relay has node credentials, which is what keeps a request from being relayed in a loop.

**Test.** `paths_and_leases_are_confirmed_without_a_link_to_the_root_leader`.

**Cost.** Up to three more requests for a confirmation that takes over 200 ms.

The intents of creations and removals needed the direct link too, until [all calls were forwarded](../../decisions/batched-path-changes.md#forwarding-between-leaders).
