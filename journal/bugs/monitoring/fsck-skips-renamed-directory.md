# `fsck` skipped a directory that was renamed meanwhile

**Found by** an independent test of the operator's tools.

**Cause.** It listed by path, and took a missing directory for an empty one.

**Fix.** The root group lists the subtree by file key. Listing by directory ID would still miss a move into a visited directory.

**Tests.** `fsck_misses_no_file_while_its_directory_is_renamed` and `a_rename_between_two_pages_hides_no_file`.

**Cost.** It needs format version 3. Each page of 4 MiB of paths visits the whole subtree, outside the lock. That was not timed.
