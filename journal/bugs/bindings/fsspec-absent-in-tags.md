# fsspec called a link that leaves a tag absent, and `glob` missed tagged directories

**Found by** independent tests of the connectors and of the user guides.

**Symptom.** Zarr returned fill values below such a link, and a recursive copy omitted it. `glob("member*@step-1/grid")` was empty.

**Cause.** Every `InvalidArgumentError` counted as an invalid selector, and so as a missing name. A selector after a wildcard worked only in the last component.

**Fix.** The error stands if a prefix of the path is a directory tag. `glob` expands the part before each selector, and matches the rest in each selected tree.

**Cost.** Lookups for each matched directory.

**Tests.** `test_a_link_that_a_tag_cannot_follow_is_not_absent`, `test_glob_matches_below_each_tagged_directory`.
