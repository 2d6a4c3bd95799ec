# A stale open after a fencing restore gave a fenced handle

**Found by.** An independent test of the protocol.

**Symptom.** Every write through the handle failed with `FencedError`.

**Cause.** The handle took its fence count from a replica that lacked the restore.

**Fix.** A stale open first asks the leader for 0.5 s, so the count is current whenever a majority answers in that time. No test
covers this part.

**Cost.** A stale open takes 0.5 s longer while the log group has no majority.

**Still open.** Without a majority, as in the original script. Confirming the count at the first write would be unsafe: a rank
that is cut off with one node and opens the file before the restore receives the same messages, and would then overwrite the
restored file. Neither the client nor that node exchanges a message with the majority between the two events, so only clocks can order them:

- A log group's monotonic clock stops during an outage, so it underestimates the age of the restore by the length of the outage. That is
  safe, but it refuses this very open, which happens during the outage.
- The age of the handle would come from the client's monotonic clock, which may stop while its virtual machine is suspended. Such a client
  would pass the fence, and it is the kind that fences exist for.
- Wall clocks would make a promise depend on their agreement.

Each way that accepts this handle can therefore accept a write of a former run, which is worse than the error. None was built. Opening the file again helps.
`test_handle_opened_without_a_majority_after_a_fencing_restore_can_write` is expected to fail.
