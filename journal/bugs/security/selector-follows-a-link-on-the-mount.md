# `LINK@TAG` on a mount bypasses directory modes and `--subdirectory`

**Found by** an independent test of the mount's caches: any user read a tagged directory below one with the mode 700, through a symbolic link of their own.

**Cause.** The mount let the server follow the link with the mount's token, so the kernel checked no directory on the way.

**Fix.** The lookup follows no link, as the manual says. Presenting the name as a link to `TARGET@TAG` was rejected: it would either exist for every selector, or reveal the tags of the target.

**Cost.** Such a name no longer works by accident. Use `TARGET@TAG`.

**Test.** `test_a_selector_follows_no_link`.
