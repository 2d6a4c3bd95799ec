# `get` replaced a dangling symbolic link

**Found by** an independent test, as a lead.

**Symptom.** `get /file link` succeeded, put a regular file in place of the link, and did not create its target.

**Cause.** Every failure to follow the local path counted as the absence of that path.

**Fix.** `get` refuses a link that it cannot follow, as `cp` does. Writing through it could fill the directory below a missing mount.

**Test.** `get_replaces_no_symbolic_link`.

**Cost.** None.
