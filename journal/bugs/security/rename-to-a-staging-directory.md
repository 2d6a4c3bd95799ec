# A rename made the cluster remove another user's tree

**Found by** reading the cleanup of killed clones.

**Symptom.** A token with a UID renamed a directory to `.piecelog-partial-UUID.tree`. The root group then removed it with files that the user could not remove, and no trash policy kept the untagged ones.

**Cause.** A rename needs only the permission to write the parent, but the cleanup checks no mode.

**Fix.** No directory can be renamed or exchanged to a path that has such a name. A staging directory therefore holds only what was created in it, and files that their mover could have removed.
A cleanup with the permissions of the directory's owner was rejected: the renamed directory keeps its owner, and a read-only clone could not be removed.

**Test.** `no_rename_makes_the_cluster_remove_a_tree_that_the_user_may_not_remove`.
