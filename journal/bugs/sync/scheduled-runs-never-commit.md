# Overlapping scheduled runs never update a store

Found by an independent test of backups.

**Symptom.** If an update took longer than the interval between runs, none committed.

**Cause.** Each new run took the lock from its live holder.

**Fix.** The holder sets the access time of the lock file each second. Another pass waits until that has stopped for 5 s. It still takes a lock without any heartbeat at once, which discards about a second of work.
This costs one change of the namespace per second of a pass, and 5 s after a kill.

**Test.** `test_overlapping_scheduled_runs_update_a_store`.
