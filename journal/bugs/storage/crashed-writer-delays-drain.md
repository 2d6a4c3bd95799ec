# A crashed writer delays a drain by the lease timeout (open)

**Found by** an independent test of `removal-ignores-handover.md`, whose fix caused it.

**Symptom.** After SIGKILL of a writer of coded pieces, `node drain` took 61 to 64 s instead of 2 s. Its message advised removing
unreadable files, and did not mention absent disks, whose return makes them readable.

**Cause.** A drain waits until the node has no piece. A piece with under four shards is not copied, and is unsettled until its writer's lease ends.

**No fix** was tried. The node cannot delete an unsettled piece, because its writer may still commit it, and the piece count does not
tell such pieces from live ones. The message now names this wait, and asks for all disks before any file is removed.

**Test.** `an_unsettled_piece_does_not_delay_a_drain` is expected to fail.

**Cost.** A drain or removal that overlaps a writer's crash waits for up to `lease_timeout` (61 to 64 s instead of 2 s above). No data is at risk,
and the new message costs nothing.
