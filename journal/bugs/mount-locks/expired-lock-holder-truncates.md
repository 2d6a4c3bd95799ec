# The holder of an expired lock still changed the file

**Found by** an independent test of the mount: after a pause beyond the lease timeout, `O_TRUNC` and `truncate` destroyed the next holder's write.

**Cause.** Both used a handle without the lock's lease. A descriptor that was opened after the loss was also exempt unless its lock owner matched,
and the owner of a `flock` never matches that of a write.

**Fix.** Every change of the size commits under the lease of the oldest lock, and the exemption is gone: the mount cannot tell which
process acts for a holder. Rename, removal, `chmod` and `utimens` confirm that lease first, and on a writable descriptor its fence.

**Cost.** Until the former holder unlocks or closes, no process of that mount can change the file, as the manual already said. While a mount has
any lock, a removal costs one more lookup, and a rename two.

**Remains.** The root group does not know the leases of log groups, so the check of a rename or removal is not atomic with it. A mount that is paused
for a whole lease timeout between the two requests still applies the change.

**Tests.** `test_expired_lock_forbids_changes_by_path` and `test_fenced_descriptor_changes_neither_size_nor_attributes`.
