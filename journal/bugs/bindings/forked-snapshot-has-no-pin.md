# An inherited snapshot expires once the parent closes its own (open)

**Found by.** An independent test of the connectors.

**Symptom.** A forked child's first read raises `VersionExpiredError` if the parent has released its pin, and the retention has passed.

**Cause.** The child pins the version at its first use.

**Failed attempt.** A prototype made the child pin in a `fork` handler, and the parent wait for that. With a debug build on a busy machine, a
`fork` then took 18 to 28 ms with one snapshot instead of 3 to 5 ms, 3.1 to 3.6 s with 1,000 snapshots, and the client's whole timeout without a
majority. Every child had three threads, and its pins outlasted its `_exit` until its lease ended. That harms each program that forks, to
replace a clear error in a few.

**Not built.** The parent could keep its pin until a pipe shows that the child has ended. The workers of a pool would then retain versions that they
never read, and the pin would still end with the parent.

A second review, without a prototype, found no better design. Nothing tells which child will read, so every complete fix retains each inherited version for
the life of each child. A timed pin at the parent's `close` only moves the deadline, as a longer retention already does. A pipe per snapshot does not survive the
parent's `Client.close` or exit, and a daemon that closes all descriptors would later close a reused one.

**Test.** `test_inherited_snapshot_outlives_that_of_the_parent` is expected to fail.

**Cost.** None, because nothing was changed.
