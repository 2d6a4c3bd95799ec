# An inherited snapshot expires once the parent closes its own (open)

**Found by.** An independent test of the connectors.

**Symptom.** A forked child's first read raises `VersionExpiredError` if the parent has released its pin, and the retention has passed.

**Cause.** The child pins the version at its first use.

**Options.** None was built. Pinning in a `fork` handler would make every child, even one that only calls `exec`, start threads and
connect, and would still race with the parent. A timed pin by the parent would block each `fork` during an outage.

**Test.** `test_inherited_snapshot_outlives_that_of_the_parent` is expected to fail.
