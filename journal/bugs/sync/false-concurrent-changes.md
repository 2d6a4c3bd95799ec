# A pass reports a concurrent change that has not occurred

Found by an independent test of backups.

**A growing directory without birth times** failed each scan, because each new file counted as a moved one. There, an unlisted inode now counts as new if it was modified since the scan began.
So such a scan can miss an entry that is both modified and moved during it. Test: `test_growing_directory_without_birth_times_is_copied`.

**A rotation of files** failed with "another client has written". `require_entry` read the marker before, and the status after, a commit of the same pass through another link.
It now repeats the check while the marker changes. The race has no deterministic test.
