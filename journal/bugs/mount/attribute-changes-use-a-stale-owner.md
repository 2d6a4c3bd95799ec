# Changes of attributes use the owner that a descriptor has cached

**Found by** an independent test of the mount's caches.

- After a `chown`, the former owner set an ACL through an old descriptor, and so could write the file.
- `fchown(-1, GROUP)` restored the old user, and a concurrent `chown` and `chgrp` lost one of them. `fchmod` and `futimens` failed with `ESTALE`, even for root.
- A default ACL cleared the setgid bit of a directory whose owner is outside its group.

**Cause.** Each open has its own node, whose owner the kernel checks without a `getattr`. The mount completed a partial `chown` from that node too.
Linux sets `FUSE_SETXATTR_ACL_KILL_SGID` for both kinds of ACL.

**Fix.** Every change of attributes goes through `change_current_inode`. It fetches the inode, authorizes the caller by the rules of Linux, and sends the owner as a precondition,
`ExpectedEntry::Owner`. After a conflict, it starts again. Only an access ACL clears the setgid bit.

Trusting the kernel while the node has the current owner was rejected: another thread's `fstat` can update the node between the kernel's check and the request.

**Cost.** One request if the name cache lacks the inode. Below format version 5 there is no precondition, so a `chown` during the call can be missed.

**Open.** A write clears the setuid and setgid bits that its mount knows of. It misses those that another machine has set since the open, because a write must not wait for the root group. Every mount is `nosuid`.

**Tests.** `test_mount_attribute_changes.py`, and `a_change_fails_unless_the_inode_has_the_expected_owner`.

An independent test then found that the new check required a mapped group for `CAP_FOWNER`, so `chmod` failed in a rootless container. As in Linux, it now needs only the user
(`test_root_of_a_user_namespace_changes_the_mode_of_a_file_with_an_unmapped_group`).
