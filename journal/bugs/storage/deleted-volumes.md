# K72: a node did not notice deleted files

**Found by** an independent test of the storage nodes.

**Symptom.** `fsck` was clean, and writes were acknowledged into unlinked volumes.

**Cause.** Reads and writes used open descriptors.

**Fix.** Each batch checks the link count after its fsync, and is otherwise written to another file. Every 10 s, the directory is
compared with the catalog.

**Tests.** `no_put_is_acknowledged_into_a_deleted_file` and `the_pieces_of_deleted_files_are_replaced_without_any_read`.

**Cost.** One `statx` per batch, which was not timed. A file that is moved away is noticed only by the listing.
