# `FIONREAD`, private mappings and `--allow-cached-size` lag (open)

**Found by** a review of the manual, and reproduced: on a paused mount, `FIONREAD` returned 0 after a completed append.

**Cause.** That call returned while the mount was stopped, so Linux answers it without a request or an event. The same holds for a mapped page, and for copies on a mount
that lacks `CAP_SYS_ADMIN`, which therefore refuses such opens by default.

The only exact design delays each write until every mount has been told. That is the lock on the write path that the store exists to avoid, and a paused mount would still
outlive it (../../decisions/mount.md, "The last 250 ms"). Nothing new was built.

**Test.** `test_fionread_reflects_a_completed_write`, expected to fail.

**Cost.** None, because nothing was changed.
