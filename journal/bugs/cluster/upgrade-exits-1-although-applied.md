# `piecelog upgrade` exited with 1 after it had upgraded the cluster

**Found by** an independent test of the operator's tools, which killed nodes around the command.

**Cause.** After the change, it fetched the settings again, only to print the redundancy. That failure meant "nothing was applied".

**Fix.** It prints the redundancy that it sent. The other commands that call the cluster after their change already exit with 3.

**Test.** `an_applied_upgrade_never_fails_as_not_applied` fails with that fetch. The original script passes.

**Cost.** If two upgrades with different `--redundancy` overlap, the later one prints its own value, which had no effect.
