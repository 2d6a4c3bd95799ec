# A pass reports a concurrent change that has not occurred

Found by an independent test of backups.

**A growing directory without birth times** failed each scan, because each new file counted as a moved one. There, a scan now makes one more listing first, and an inode is new if neither listing has it and it was modified since.
So it misses only an entry that is modified, and moved during both listings. Test: `test_growing_directory_without_birth_times_is_copied`.

**A rotation of files** failed with "another client has written". `require_entry` read the marker before, and the status after, a commit of the same pass through another link.
It now repeats the check while the marker changes. The race has no deterministic test.
