# K26: a drain can wait indefinitely (open)

**Found by** a review of the changelog.

**Cause.** A change does not complete while an unreadable part, or an absent member, may be needed to save a piece.

**Partial fix.** `node drain` and `node remove` print the problems of the cluster after 10 s without a completed group. These name
the absent member, or the node with the corrupt piece, and the remedy. The command keeps waiting, and ends once that is applied.

**Why it still waits.** A node cannot tell a permanent error or absence from a transient one, and completing deletes the parts.
26fb719 fixed the loss that this caused. Even a copy with a wrong checksum still serves its other chunks, which may be the last
intact ones. Assembling a piece from the intact chunks of several corrupt copies was not tried.

**Tests.** `a_drain_names_an_unreadable_piece_and_ends_when_its_file_is_removed`.
`a_drain_ends_although_every_copy_of_a_piece_is_corrupt` is expected to fail.

**Cost.** A stalled drain queries the status of the cluster every 10 s.
