# `/proc` shows open files as deleted (open)

**Found by** an independent test of the connectors: after any lookup of its path, `/proc/self/exe` of a program on the mount ends in `(deleted)`.

**Cause.** Each lookup returns a new node, so `fuse_dentry_revalidate` invalidates the entry that the open file uses. That node is what gives each open its own version
(../../decisions/mount.md, "One version per reader"), and a name has only one valid entry.

Reusing the node for `stat` would help only until the next open of the path. It was not tried.

**Test.** `test_link_of_a_descriptor_keeps_its_path_after_a_lookup`, expected to fail.

**Cost.** None, because nothing was changed.
