# Local clusters failed to start because another had taken a port

**Found by** CI, on the tree that be582b6 records (its last commit was 8ca768b).

**Symptom.** A node exited at its first start with `Address already in use`.

**Cause.** A reservation ends with its process. While a cluster was stopped, another could allocate one of its ports, and whichever started later failed.

**Fix.** Each allocator takes a random one of 16 million loopback addresses. Reserving the ports again at a restart was rejected, because the restarted cluster would still fail.

**Tests.** `the_address_of_a_dropped_allocator_is_not_allocated_again`. Sixteen parallel loops also created, stopped and, 2 s later, restarted 64 clusters each. Of those 2,048 starts, 20 failed before the fix (one first start and 19 restarts), and none after it.

**Cost.** A new local cluster no longer listens on 127.0.0.1. `cluster.json` has its addresses.
