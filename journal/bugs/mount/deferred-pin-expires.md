# A small version expires before its deferred pin

**Found by** an independent test of the shared page cache, at retention 0.

**Symptom.** A non-blocking shared `flock`, which each HDF5 reader takes, failed with `ESTALE` if the file had been written within 100 ms of the open.

**Cause.** The check for the HDF5 signature read the version from the cluster, which had expired it. Since the first open of a small file defers its pin too, every such open was exposed.

**Fix.** The check reads the content that the descriptor holds.

**Remains.** The successor of a killed mount has neither that content nor a pin, so the descriptor fails. Saving the content would copy up to 256 KiB at each open.

**Tests.** `test_shared_flock_advances_an_expired_version`. `test_expired_version_is_read_after_a_kill_of_the_mount` is expected to fail.
