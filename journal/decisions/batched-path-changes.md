# Tags and restores by path run in batches

**Problem.** A tag by path that a commit has overtaken reserves its file for one lookup in the root group
([why](../bugs/namespace/path-selects-version-after-replacement.md)). Each tag took its own turn, so the delay of a write grew with the number of tags.
Without a root majority, each turn lasted for the lookup's timeout of 1 s, even for a dead client, and 60 queued tags made a write fail.

| Option | Result |
|---|---|
| Tag the version that was noted before the lookup, without a reservation | Not built. Two concurrent `tag add --replace` could move a tag backwards |
| Make the command conditional on the last rename that the log group has recorded | Not built. Lookups show a rename before the log group records it, and renames of other files would starve the tag |
| Hold the commits of a reserved file in the leader | Not built. They would be proposed long after the confirmation of their leases |
| One batch per log group | Not built. A file with a backlog of copies would delay the tags of all others |
| One batch per file | Chosen |

A batch has one lookup per path, and at most one reservation, which also serves the changes that have arrived meanwhile. Three rules bound the rest:

- No reservation begins while the group's last lookup has failed. Reservations share one lock with stepped commits, so without this rule an outage costs 1 s per file.
- A reservation is followed by an equally long time without one. A client's backoff is an eighth of its wait, so each refused commit is repeated in that time.
- A change whose connection has closed is dropped.

A tag without a pattern also bypasses the admission queue, which admitted 36 tags per round trip.

**Remaining cost.** If the root group fails during a reservation, the writes to that one file wait for up to 1 s, once.

## Forwarding between leaders

Only lookups and lease renewals were forwarded, each with its own method, and always after 200 ms. Now `NodeContext::call_group` accepts only forwardable
request types, so a new call cannot be forgotten. It forwards only while a member leaves keepalives unanswered, because duplicates would add load to a leader
that is merely slow, and at once if that member is the presumed leader.

The clients' detours do not suffice: they need a reachable follower of the called group. Heartbeats stay direct, because a log leader that counts as down
passes its leadership to a member that the root leader reaches.
