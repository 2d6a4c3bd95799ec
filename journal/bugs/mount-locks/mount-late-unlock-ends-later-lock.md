# A failed unlock or downgrade was applied after a later lock

**Found by** an independent test of the mount, which paused the nodes beyond the timeout of a call.

**Symptom.** An unlock or downgrade failed with `EIO`, and the process locked the range again. Another machine then got a conflicting lock, while the writes of the first holder still succeeded.

**Cause.** A lock request is a long poll, and carried no settlement. The failed request therefore stayed valid until the next renewal, and the leader applied the two in any order.

**Fix.** Each lock request settles the failed lock requests of its lease, until the log group has confirmed their settlement. A renewal before the next lock was considered, and does not
suffice, because a concurrent request may have taken the settlement.

**Cost.** Longer request headers between a failure and the next renewal.

**Test.** `test_delayed_failed_lock_call_keeps_a_later_lock`.
