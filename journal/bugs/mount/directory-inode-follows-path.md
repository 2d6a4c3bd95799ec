# A directory's `st_ino` followed its path

**Found by** an independent test: after `mv current previous; mv next current`, an incremental `tar` restored the previous run.

**Cause.** The number was a hash of the path, from before directories had IDs.

**Fix.** It is the ID. Listings lacked it, so format version 3 adds `ListChildren`.

**Cost.** Before the upgrade, a listing makes one lookup for each subdirectory.

**Test.** `test_directory_keeps_its_inode_through_a_rename`.
