# Quotas and trash policies disappeared without `quota rm`

**Found by** an independent test of trees and quotas.

**A writer removed its own quota** with `rm -r` of its directory, which the next `put` created again. The settings belong to the inode, and removing that needed no admin.
From feature level 5, it does: also for a rename over the directory, and for a trash policy. `rm -r` then keeps that directory's entries, as for a directory with tags.
A relay's connection has the role of a node, so the identity that it forwards now says whether the client is an admin.

**Concurrent `quota set --bytes` and `--files`** dropped one limit, because each command wrote back the other limit as it had read it. `trash policy` did the same.
The request now marks the fields to keep, and the root group fills them in from feature level 5. It still carries the values that were read, so older nodes behave as before.

**Cost.** A writer's `rm -r`, `sync --delete` or tree restore fails at such a directory.

**Tests.** `only_an_admin_removes_a_directory_with_a_quota_or_a_trash_policy`, `concurrent_changes_of_different_settings_both_apply`.
