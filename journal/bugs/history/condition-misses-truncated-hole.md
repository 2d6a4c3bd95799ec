# A conditional write missed a truncation that had removed a hole

**Found by** an independent test of the core: after `v = truncate(4 MiB)` and `truncate(0)`, a write at 2 MiB with `if_unchanged_since=v` succeeded.

**Cause.** A truncation adds index entries only to blocks that have data.

**Fix.** From feature level 3, a file remembers the smallest size after each retained version. A condition conflicts with the bytes between
that and the size of its version. A record stays only while a retained version needs it. Entries for the empty blocks were rejected,
because their number would follow the size of the hole.

A diff still omits a hole that was removed and is a hole again. Below level 3, a replay must accept the write as before.

**Tests.** `truncation_of_a_hole_conflicts_with_the_bytes_that_it_removes`, `expired_truncations_take_no_space_in_a_snapshot`, and the
property test, whose model now requires the conflict.

**Cost.** At most one record of 16 bytes for each retained version, and a new snapshot item.
