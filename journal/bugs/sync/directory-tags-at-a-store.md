# Directory tags are lost or refused in a target store

Found by an independent test of backups.

**Symptom.** A restore failed, or with `--delete` lost tags, after a tagged directory had moved into another. An extended TTL was not copied. `DIRECTORY@TAG` as an address meant the live directory. A refused replay left old files in the live tree.

**Cause.** The replay of the outer tag removed the inner directory. Only the presence of a TTL was compared. The lookup of the top fell back to tags.

**Fix.** The replay moves the emptied directory into the private one, and back afterwards. The pass ends by listing the missing tags. A changed TTL or a lost file causes a replay; from an archive, whose TTLs do not run, it
does so at the latest when half has elapsed. A selector in an address is refused, and conflicts are checked before a replay.

**Test.** `test_sync_directory_tags.py`, from `test_tagged_directory_moves_into_one_that_was_tagged_later`.
