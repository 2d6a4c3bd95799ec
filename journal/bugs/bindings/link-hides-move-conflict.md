# `fs.mv` and `fs.copy` overwrote a needed source through a link

**Found by** an independent test of the connectors.

**Symptom.** With `/current` a link to `/run7`, a move of `/run7/0` and `/run7/1` to `/current/1` and `/current/2` lost the old `1`.

**Cause.** `reject_conflicts` compared the text of paths.

**Fix.** `mv` compares the entries after it has resolved their parents, and counts each link on the way as a dependency. `copy`, `put` and `get` compare the files that the paths lead to, so hard links count too. Two copies of one source into one file stay legal, because trees with links need that. Comparing only the parent's ID and the name would have missed a link in the middle of a chain. A recursive copy also no longer ignores a target that it cannot create.

**Cost.** For several paths, one request for each distinct directory, and for a copy one status of each target whose directory exists. Links that another client changes meanwhile are not noticed.

**Tests.** `test_a_link_hides_no_conflict`, `test_a_copy_knows_the_other_names_of_a_file`, `test_put_and_get_refuse_two_names_of_one_target`, `test_a_recursive_copy_reports_a_dangling_target`.
