# A running node never recreated a deleted directory

**Found by** an independent test of the operator's tools. After `raft/snapshots` was deleted, each `fsck` announced a replacement that never came. A deleted `witness` stayed absent too.

**Cause.** Both directories were created only at the start.

**Fix.** The next snapshot or generation file creates its directory again, unless the parent is missing too: that may be the mount point of an absent disk. It costs nothing otherwise.

**Tests.** `a_running_node_replaces_its_deleted_snapshot_directory` and `a_deleted_directory_is_created_again_unless_its_parent_is_missing`.
