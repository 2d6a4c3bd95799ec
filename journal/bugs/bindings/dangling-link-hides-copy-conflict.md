# A dangling link hid a conflict of `fs.copy`

**Found by** an independent test of paths.

**Symptom.** A copy of two files to a missing `new` and to `link -> new` succeeded, and kept only the second.

**Cause.** A target without a file was identified by its own entry, not by the path that it leads to.

**Fix.** The check follows the last name too.

**Cost.** In a copy of several files, one request for each new target in an existing directory.

**Test.** `test_a_dangling_link_hides_no_conflict`.
