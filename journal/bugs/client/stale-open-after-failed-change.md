# A stale open returned a file whose absence a change had shown

**Found by** an independent test of the core, as further paths of K91. The previous release has it too.

**Symptom.** A client got `NotFound` from `remove` or `rename` of a path, or created its directory anew. After the majority died,
its stale open of that path returned the removed file from a lagging replica, in 4 of 4 runs.

**Cause.** `send_change` recorded only successful changes, and the creation of a directory did not record that it was empty.

**Fix.** A change that fails with `NotFound`, `NotADirectory`, `IsADirectory` or `DirectoryNotEmpty` records what that shows. Where the error may
concern a precondition or the target of a rename, it marks the path as unknown. An exclusive creation invalidates the paths below it.
Tags had the same mistake: after `AlreadyExists`, a stale read could select the version that the error had excluded. That error now marks the tag as unknown.

**Test.** `a_stale_open_returns_no_file_whose_absence_a_change_has_shown` and `a_stale_read_returns_no_version_that_a_refused_tag_has_excluded` fail without the fix.

**Cost.** After such an error, or below a directory that the client has created, a stale call needs a majority until the client has seen that path or tag.
An independent test confirmed that on a current replica: the creator of a directory cannot stale-open the files that others put there,
and a rename that fails for its target affects the whole subtree of its source. The cost stays, because the alternative is a wrong answer.
Each such error adds one entry to a bounded table.
