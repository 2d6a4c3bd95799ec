# The checker accepted every failed read during a run

**Found by** a review of the checks. A wrongly released chunk would show as such a read.

**Cause.** A history did not say when faults were active, so only the final read-back had to succeed.

**Fix.** The entry `fault_free` marks an interval without faults, and a read that begins and fails within one violates P1. The simulator
records the time from each recovery to the next episode, which is 10 ms to 10 s.

**Test.** `a_failed_read_without_a_fault_violates_p1` in crates/check/tests/histories/numbered.rs.

**Not covered.** Any fault still excuses a read that overlaps with it, including one whose timeout outlasts the interval. The harness for
real processes records no such intervals, because an overloaded machine is a fault that it cannot see. Calls with more than 2,000
candidate contents are still counted as unverified.
