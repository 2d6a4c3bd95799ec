# A recursive copy of a cycle of links did not end

**Found by.** An independent test of the mount and the namespace.

**Symptom.** `fs.get(directory, target, recursive=True)` was still listing after 20 s if the directory had two links to `.`.

**Cause.** The copy follows links to directories. Only the limit of 40 links in a path ended the recursion, after 2^40 paths.

**Fix.** A copy fails before its first change at the ninth nested link.

**Test.** `test_recursive_copy_of_a_cycle_fails_before_its_first_change`.

**Cost.** A tree with more than 8 nested links to directories cannot be copied in one call.
