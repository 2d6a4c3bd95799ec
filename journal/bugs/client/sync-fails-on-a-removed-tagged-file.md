# `sync` could never copy a directory tag whose file had been removed

**Found by** `crates/faults/tests/promises/run 3`, whose last pass failed 25 times with the same error.

A file was copied, changed, tagged with its directory and removed. Sync asked for the diff from the copied version. A removed file answers
`NotFound` for each version that nothing holds, and sync expected only `VersionExpired`. Every later pass failed, and a failed pass also removes nothing.
The existing test removed only files that had never been copied.

Sync now compares both sides, as it does after an expiry. The test is `test_tag_keeps_a_file_that_was_copied_then_changed_and_removed`.
