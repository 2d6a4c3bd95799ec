# The mount cannot create `NAME@1` beside `NAME` (open)

**Found by** an independent test of the connectors: `tar x` failed with `EEXIST`.

**Cause.** The lookup resolves the selector, so the kernel sends no `create`. A lookup does not tell that a creation follows.

The mount could read the flags of the caller's `open` from `/proc`. That was not built, because each variant turns an error into a file that hides the version from
all readers. With `O_CREAT`, SQLite's default open of `db@tag` would do so, and with `O_TRUNC` or `O_EXCL` a mistaken output name.
Create another name, and rename it.

**Test.** `test_name_of_a_version_can_be_created`, expected to fail.

**Cost.** None, because nothing was changed.
