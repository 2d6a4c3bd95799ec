# Root owned every file of a shared mount, and the mount kept all capabilities

**Found by** a review. With `--allow-other`, a user could create a file, but not open it for writing again. SIGHUP also killed the mount (K20).

**Cause.** The store had no owners, and the mount neither dropped capabilities nor handled that signal.

**Fix.** From feature level 3, the root group stores an owner in the same step as the creation. Setting it afterwards would let a second rank
find the file while it is still root's. The mount keeps five capabilities. It drops none if it lacks `CAP_SYS_PTRACE`, because Linux then lets it inspect only
callers whose capabilities it has too.

**Cost.** It needs `piecelog upgrade`, which a running mount notices within about 10 s. Earlier files belong to the mount's user until `chown`.

**Tests.** `test_mount_owners.py` and `test_mount_privileges.py`.
