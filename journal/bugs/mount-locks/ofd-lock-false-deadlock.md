# An OFD lock reported a false deadlock (partly fixed)

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** `F_OFD_SETLKW` gave `EDEADLK`.

**Cause.** A regression of K30's fix, which took each open file description for a thread.

**Fix.** Such a wait is repeated. An `F_SETLKW` in a cycle with one still fails, because nodes know no OFD locks.

**Tests.** `test_cycle_with_an_ofd_lock_is_no_deadlock`, whose last case is expected to fail.

**Cost.** A poll every 100 ms during a cycle.
