# K26: a drain can wait indefinitely (open)

**Found by** a review of the changelog.

**Cause.** A change does not complete while an unreadable part, or an absent member, may be needed to save a piece.

**No fix was tried.** A node cannot tell a permanent error or absence from a transient one, and completing deletes the parts.
26fb719 fixed the loss that this caused. The command could fail with the reason instead of waiting.

**Test.** `a_drain_ends_although_every_copy_of_a_piece_is_corrupt` is expected to fail.
