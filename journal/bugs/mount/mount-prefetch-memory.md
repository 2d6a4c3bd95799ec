# The mount kept about 40 MiB for each open file

**Found by** an independent test: 48 idle readers made the mount grow to 1,950 MiB.

**Cause.** Each open kept its prefetched chunks until its next read or its close.

**Fix.** All opens share 512 MiB, and one that has been idle for 5 to 10 s returns its part.

**Cost.** Beyond the limit, a reader gets only the kernel's readahead. That slowdown was not measured.

**Test.** `test_prefetched_data_has_a_total_limit`.
