# Current stale answers were refused after a client's own changes

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** Without a majority, a client could not read `step-*` after it had set two such tags with `replace`, or open its own
file after it had renamed the directory.

**Cause.** A pattern's answer had to equal the version of every replaced tag, and a rename invalidated all paths below its target.

**Fix.** A pattern may select a tag that the client has seen, if its other tags are lower. A directory rename moves the observed
paths with it. A path that the client never saw, or a rename that overlapped another of its calls on paths, still needs a
majority, because the answer could predate the rename.

**Cost.** A directory rename scans the client's table of paths; not measured.

**Test.** `a_pattern_may_select_the_highest_of_several_replaced_tags` and
`a_directory_rename_moves_the_known_descendants_unless_a_call_overlaps`.
