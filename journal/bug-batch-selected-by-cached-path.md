# A rename of a directory selected the wrong batches

**Found by** an independent test of the mount. The refusal for directories was a regression of 3dbc34b, which no release has.

**Symptom.** With `--batch-writes`, one descriptor that a restore had fenced made every rename of its directory fail with `ESTALE` until its close, even that of a new directory
at the same path. After another client had moved a directory, its rename on the mount published a file without its batch.

**Cause.** The rename selected descriptors by their cached paths, and returned the permanent failure of each batch.

**Fix.** The rename looks up each cached path. If it no longer names the file, the file may be anywhere, so its batch commits and only its descriptor reports a failure.
The same holds for a fenced descriptor, also in the rename of a file, because the restore discards its writes on purpose. Any other failure of a batch below the
directory still fails the rename, which would publish an incomplete file. Committing all batches of the mount was rejected: it would split the versions of unrelated writers.

**Test.** `test_fenced_batch_blocks_no_rename`, `test_rename_commits_the_batches_of_a_directory_that_another_client_has_moved`.

**Cost.** With this option, the rename of a directory takes one concurrent lookup for each writable descriptor of the mount, and commits the batches of all files that were
removed or that another client has moved.
