# A job with a revoked lock overwrote its successor's data

**Found by** an independent test of the connectors.

**Symptom.** After a pause beyond the lease timeout, `flock FILE mpiexec ...` continued to write.

**Cause.** Only the mount attaches locks to commits, and the layer has its own client.

**Fix.** Before each write, the layer asks the mount through an attribute of its descriptor whether the change depends on locks. If so, it reads the version, takes its lease and uploads. The mount then confirms the locks, and the commit is conditional on that version. A read ends with a confirmation of the process's locks on the file.

Leaving such files to the library would have ended the promise of one version per write, and a decision at the open would have missed later locks. Passing the mount's leases to the layer would have given their secrets to every user.

**What remains:** a commit that is delayed right after its confirmation can take effect after the lock has ended, until the layer's own lease expires. It then changes only bytes that nobody has written since.

**Cost.** One FUSE request for each transfer. Under locks, a write also needs one status request and two lease renewals, and is [repeated once](mpiio-starved-write.md) after a conflict.

**Tests.** `test_revoked_lock_stops_the_layer`, `test_ranks_under_a_lock_write_one_version_each`, `test_job_continues_after_a_crash_of_the_mount`.
