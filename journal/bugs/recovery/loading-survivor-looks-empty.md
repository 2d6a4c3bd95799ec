# `node recover` took a loading survivor for an empty one

**Found by** an independent test of recovery.

**Symptom.** The newer of two survivors was still reading its snapshots. The recovery continued from the older one, exited with 0, and lost acknowledged writes and files.

**Cause.** `GetReplicaStatus` listed only the open replicas. The choice of the survivor, the founding of an empty group and `check_descent` all read an absent entry as "no state".

**Fix.** A node refuses `GetReplicaStatus` and `RecoverGroups` until it has opened each stored replica. The command repeats refused requests. A flag in the status would have been ignored by nodes of format 4.

**Cost.** `status` shows a log node as down while it loads, with that cause.

**Test.** `a_recovery_waits_for_a_survivor_that_is_loading_its_replicas`.
