# The removal of a tree names an entry of a private directory

**Symptom.** A token with a UID ran `rm -r` above another user's directory with mode 0700. It was denied, but the error had the
full path of the first file in that directory. In a directory with mode 0733, nothing required the permission to list it.

**Cause.** The root group finds the leaves itself, and checked only the removal of each.

**Fix.** The token must be allowed to list each directory from the top down to the leaf. The error names the outermost that it may not list.

**Test.** `the_removal_of_a_tree_stops_at_an_entry_that_the_user_may_not_remove`.
