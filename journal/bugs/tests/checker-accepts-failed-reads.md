# The checker accepted every failed read during a run

**Found by** a review of the checks. A wrongly released chunk would show as such a read, and an overwrite would hide it before the final
read-back.

**Cause.** A history did not say when faults were active, so only the final read-back had to succeed.

**First fix.** The entry `fault_free` marks an interval without faults, and a read that begins and fails within one violates P1. The simulator
records the time from each recovery to the next episode, which is 10 ms to 10 s. Any fault still excused a read that overlapped with it,
and the harness for real processes could not use the entry, because an overloaded machine is a fault that it cannot see.

**Second fix.** A fault explains a failed read only if the data is readable afterwards. The simulator and `piecelog-faults` therefore repeat
each read that fails, or that runs for 0.5 to 1 s. They pin its version and read all of it until that succeeds. After 120 simulated or 180 real
seconds, the failure enters the history as a final read, which violates P1. Reads through Python, the mount and HTTP are repeated
only at the end of the run.

We rejected a rule on the error's text ("of 3 holders, 3 lack it"). A correct cluster gives that too, when a lagging replica names a
reclaimed piece and the timeout ends before the next attempt.

**Beyond 2,000 candidate contents,** the checker compared nothing, and trusted the next read of the whole file. It now keeps the ranges
that are certain regardless: those of acknowledged writes and numbered reads since the last version without an acknowledged write.
A set of possible values per byte was considered and not built. An unknown write may take effect arbitrarily late, so one unknown
restore would allow any value for the rest of the run.

**Tests.** `a_failed_read_without_a_fault_violates_p1` and `unknown_contents.rs` in crates/check/tests/histories, and `failed_reads.rs` in
crates/server/tests/cluster.

**Cost.** A run with lost data ends up to 180 s later for each batch of failed reads. The repetitions hold short pins.

**Third fix.** The checker still reported success after it had skipped calls. A result is now passed, failed or inconclusive. Unverified calls and
undecided versions make it inconclusive. So does a read that fails while `piecelog-faults run` injects no fault, which the new entry `no_injected_fault` marks.
The commands then exit with 3. CI accepts that code, so it is as strict as before and does not depend on the load. The tests are
`a_history_with_bytes_that_no_client_wrote_does_not_pass`, `a_failed_read_passes_only_with_an_injected_fault` and
`check_does_not_succeed_if_it_is_inconclusive`. The cost is that a script must handle code 3.

**Fourth fix.** No test accepts an inconclusive result any more. [Conclusive checks](../../decisions/conclusive-checks.md) describes how.
