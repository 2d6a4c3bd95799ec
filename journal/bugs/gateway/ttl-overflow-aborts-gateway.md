# An overflowing `ttl` aborted the gateway

**Found by** an independent test of the gateway. One request with `ttl=18446744073709551615s1000000000ns` ended the process.

**Cause.** `add_current` in humantime 2.4.0 carries nanoseconds only above 10^9, so exactly 10^9 reaches `Duration::new`, which panics at the largest second.

**Fix.** `piecelog_proto::duration` gives humantime one term at a time, and adds them with a check. Catching the panic was no option, because the process aborts on any. A limit on digits would have refused valid values in nanoseconds.

**Test.** `test_overflowing_ttl_is_refused` fails without the fix, and the original script passes. The fix costs nothing.
