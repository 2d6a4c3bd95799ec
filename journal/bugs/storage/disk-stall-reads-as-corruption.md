# A stall of the disks read as corruption

**Found by** an independent test of the core.

**Symptom.** While the disks of all holders stalled, a read with `timeout=300` failed after 33 s with `CorruptionError`, and `fsck`
called intact copies corrupt.

**Cause.** A regression of K73's fix: a read that timed out returned `PieceError::Corrupt`.

**Fix.** It returns `PieceError::TimedOut`, and the piece is still marked for replacement. A fetch then fails with `Overloaded`, which
every released client retries. A verification ends before that piece, or fails if it is the first, so `fsck` prints `unverified`.

Between nodes, a timeout remains an unreadable part, which repair already treats as possibly transient. A first version also withheld the
proof of absence from such a response. Its test passed without it, so it was dropped, and the test was kept:
`repair_skips_no_piece_while_the_disks_of_its_holders_stall`.

**Tests.** `a_read_waits_while_all_disks_stall` and `fsck_reports_the_copies_on_stalled_disks_as_unverified`. `a_read_that_hangs_fails`
expected `Corrupt`. It now expects `TimedOut`, and that the piece is marked.

**Cost.** One timeout fails a whole request, so the client also fetches its other fragments from other nodes, and `fsck` leaves the rest of
that node's batch unverified. `fsck` still counts a piece without any verified copy as damaged and unreadable, as when its nodes are down.
