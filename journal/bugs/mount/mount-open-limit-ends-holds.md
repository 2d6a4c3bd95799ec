# Opens beyond the mount's limit deleted its unlinked files

**Found by** an independent test of the limits: with 65,536 files open, further opens got `EINVAL`, and an unlinked open file then gave `ENOENT`.

**Cause.** An open added its file to the report before any check. The root group refused each report that was too long, including the renewals.

**Fix.** The mount refuses the open with `ENFILE` first. Likewise, a lock beyond the limit of its file now gives `ENOLCK` instead of `ENOSPC`, which has no test.

**Test.** `open_beyond_the_limit_does_not_enter_the_report`. A test with a real mount would take minutes.

**Cost.** None.
