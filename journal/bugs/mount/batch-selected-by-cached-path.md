# A rename of a directory selects the wrong batches (open)

**Found by** an independent test of the mount. The refusal for directories was a regression of 3dbc34b, which no release has.

**Symptom.** With `--batch-writes`, one descriptor that a restore had fenced made every rename of its directory fail with `ESTALE` until its close, even that of a new directory
at the same path. After another client had moved a directory, its rename on the mount published a file without its batch.

**Cause.** The rename selected descriptors by their cached paths, and returned the permanent failure of each batch.

**Failed attempt.** The rename looked up each cached path, committed the batch of every file that was no longer there, and ignored the failure of a fenced descriptor.
An independent test of that fix found two worse bugs, so it was undone. A fenced writer could rename its empty temporary file over a good one. And any rename of a
directory committed the batches of unrelated moved files, and lost them in an outage. A fix needs each file's real parent, and must still fail the fenced writer's own rename.
Committing all batches of the mount was rejected: it would split the versions of unrelated writers.

**Tests.** `test_fenced_batch_blocks_no_rename_of_a_new_directory` and `test_rename_commits_the_batches_of_a_directory_that_another_client_has_moved` are expected to fail.
`test_fenced_batch_replaces_no_file` and `test_rename_commits_no_batch_of_an_unrelated_moved_file` fail with the attempt. Its tests that a fenced descriptor blocks no rename
of its own file or directory were removed, because that refusal is what protects the target.

**Cost.** None, because the change was undone.
