# A client that only read never noticed `piecelog upgrade`

**Found by** an independent test of the operator's tools.

**Symptom.** A client that had connected before the upgrade read a version from before the rename of a directory, long after the upgrade.

**Cause.** A client chooses its requests by the format version of its own map, and fetched a map only after a failure or while it had a lease.
Only the mount polled. The older form of a stale lookup cannot carry a rename barrier.

**Fix.** A root replica answers that form with `StaleMap` if the path has a barrier, and the client switches to the new form as soon as it has the map.
The mount's poll has moved into the client, so that the gateway's pins and the other requests that depend on the format follow an upgrade too,
within about 10 s.

**Tests.** `a_rename_restricts_stale_opens_only_below_its_own_directory` and `an_idle_client_learns_of_an_upgrade`.

**Cost.** Until the upgrade, each client asks a node for the map every 10 s.
