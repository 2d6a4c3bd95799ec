# A stale open contradicted what the client had seen of an ancestor

**Found by** an independent test of `stale-open-after-failed-change.md`. The previous release has all three cases, and that fix gave the first two more triggers.

| Symptom: a stale open returns a removed file | Cause | Fix |
|---|---|---|
| Below a directory that a listing lacked, once the client has seen a new directory of that name | The later sighting hid the listing | The sighting first invalidates the paths below it that were seen before the listing |
| At a path below which the client has since seen an entry | Only the named path was recorded | Each ancestor of a present, missing or removed path is recorded as no file, by its hash |
| **Open:** beside a path for which the client got `NotADirectory` | The error does not say which ancestor is a file | Not tried. Without a new field in the response, the client would have to distrust the whole top-level directory |

The first fix of the second case recorded ancestors as ordinary entries, and only those of present paths. Another independent test showed that
15,000 deep paths then filled the table, and that a removal or `NotFound` below the path was still ignored.
`ancestors_use_little_of_the_memory_limit` and `an_ancestor_of_a_missing_or_removed_path_is_no_file` fail with that version.

**Test.** `a_directory_that_a_listing_lacked_has_none_of_its_former_entries` and `an_ancestor_of_a_present_path_is_no_file` fail without the fix.
`an_error_about_an_ancestor_excludes_its_other_descendants` is expected to fail. The original scripts now show only the open case.

**Cost.** One table lookup for each component of a recorded path, which was not timed. An ancestor takes about a sixth of the memory of a path.
About 1% of the files that a client created during its own listings of a higher directory needed a majority for a stale open, until it saw them again.
