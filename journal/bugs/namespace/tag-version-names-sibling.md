# A `Tree` read the sibling `DIRECTORY@N`

**Found by** an independent test of the connectors.

**Symptom.** With `/model@2` a live directory, the tag of `/model` with version 2 gave that directory's files in `Tree`, `glob` and `copy`. A `Tree` also stopped working when its directory was renamed.

**Cause.** A selected tag was turned into text, in which an existing name takes precedence.

**Fix.** A `Tree` keeps the tag's key. A new tag skips the versions that a sibling hides, because scripts, C and Fortran build the text themselves. A rename can still bring the two together, so the root group returns the path, with leading zeros in the version if needed.

**Cost.** One entry lookup for each tag and each selection.

**Tests.** `the_path_of_a_tree_never_names_a_sibling`, `test_a_tree_keeps_its_tag_when_its_path_changes`.
