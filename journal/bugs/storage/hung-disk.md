# K73: a disk that hung stayed healthy

**Found by** an independent test of the storage nodes.

**Symptom.** With a frozen file system, `status` was healthy and new pieces kept two copies.

**Cause.** The probe had no timeout and read nothing, and only puts that returned an error led to a drain.

**Fix.** The probe also reads from the device, and fails after 10 s. A read fails after 30 s, or 2 s on a failed disk. A node
whose disks have all been failed for 2 minutes drains, and is not ready meanwhile. Each disk has its own read threads.

**Tests.** `a_disk_counts_as_failed_while_it_hangs`, `a_read_that_hangs_fails` and
`a_node_whose_disk_hangs_is_reported_and_replaced`. Reads that hang were only simulated, and a hung disk beside a working one was
not tested.

**Cost.** A probe every 5 s instead of 11. A stall of 10 s shows as a failed disk until it ends.
