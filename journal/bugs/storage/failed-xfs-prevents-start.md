# K118: a node did not start with a failed XFS disk

**Found by** an independent test of the storage nodes.

**Symptom.** It exited with "File exists".

**Cause.** `create_dir_all` hides the `EIO` of its `stat`, and `AlreadyExists` counts as an error of the configuration.

**Fix.** `create_directory` calls `stat` first.

**Test.** `creating_a_directory_returns_the_error_of_its_stat`.

**Cost.** One `stat` for each directory that a node creates.
