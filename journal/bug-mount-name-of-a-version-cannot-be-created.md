# The mount cannot create `NAME@1` beside `NAME` (open)

**Found by** an independent test of the connectors: `tar x` failed with `EEXIST`.

**Cause.** The lookup resolves the selector, so the kernel sends no `create`. A lookup does not tell that a creation follows.

Reading the flags of the caller's `open` from `/proc` was not tried. It would also turn a mistaken `> grid@1` from an error into a file that hides the version.
Create another name, and rename it.

**Test.** `test_name_of_a_version_can_be_created`, expected to fail.
