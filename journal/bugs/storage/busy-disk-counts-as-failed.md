# A busy disk counted as failed

**Found by** an independent test of the fixes to storage.

**Symptom.** Under uncached strided reads, intact disks were reported as failed and their pieces as corrupt.

**Cause.** A regression of K73's fix: its timeouts included the time in the queue.

**Fix.** A timeout restarts whenever another operation that took over a second completes. Cached reads are faster, so they cannot hide a disk that hangs.

**Tests.** `reads_in_a_long_queue_do_not_time_out`.

**Cost.** One atomic load per read.
