# The replay of a directory tag removes files without `--delete` (open)

Found by a review of the journal.

**Symptom.** A file that was copied to a store, and removed at the source before the next directory tag, was deleted at the target.

**Cause.** A tag can record only the live tree. For the same reason, the live files step back while an old tag is replayed.

**Fix.** Such files now go to the trash, as in the restore of a tree. Moving them aside and back would repeat for all of them at each later tag, and needs a durable record of their paths.
The complete fix is a request that builds a tag from given versions.

**Test.** `test_replay_without_delete_moves_a_file_to_the_trash`, and `test_replay_without_delete_keeps_a_removed_file`, which is expected to fail.
