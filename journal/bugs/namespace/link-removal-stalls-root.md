# The removal of a directory with links stalled the root group

**Found by** an independent test of paths, before the release.

**Symptom.** `rm -r` of 60 links to `..` in a directory that had had one tag blocked all changes for over 20 s in a debug build. So did, for less time, 200 links to a directory with 1,500 former tags.

**Cause.** A regression. Each removed link copied all former selectors below its target, in `apply`. A link to an ancestor doubled the set. The rename of a directory copied without a bound too.

**Fix.** A link copies at most 4 KiB of ranges, and a moved directory 512 KiB. One range covers the remaining selectors of the path, and one those below it, which takes two searches. A removal step of 256 links thus adds about 1 MiB, and more only with very long paths. Ending the step early was rejected, because the links would still fill the set that all paths share.

**Cost.** Beyond the budget, an unused selector that sorts between two former ones gives `VersionExpired` at the link's path or the directory's new one. So does a missing name with `@` in a directory that sorts between two tagged ones there. Existing tags, entries and waits are not affected.

**Tests.** `the_removal_of_links_to_an_ancestor_records_a_bounded_number_of_bytes`, `links_to_an_ancestor_grow_the_set_linearly`, `a_copy_beyond_its_budget_covers_all_names`.
