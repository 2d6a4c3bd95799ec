# The removal of a lock file, and the release of `flock FD`, committed no batch

**Found by** an independent test of the mount, which incremented a counter under several styles of lock.

**Symptom.** With `--batch-writes`, increments through a descriptor that stayed open were lost if the holder removed its lock file before it unlocked it, or if `flock FD` had taken the lock for it.

**Cause.** The removal ends the exclusion, because the next holder creates a new file, but only the unlock committed batches. A `flock` protected only the writes of the process that had requested it.

**Fix.** The removal, replacement or rename of a file with an exclusive lock first commits the batches that the lock protects. A `flock` also protects the writes of the process that opened its file.
A process that has neither opened nor locked the file, but only inherited it, must still close or sync its output before the release.

**Cost.** With the option, such batches commit earlier.

**Test.** `test_removal_of_a_lock_file_commits_the_batches_that_it_protects` and `test_release_of_a_flock_that_a_child_took_commits_the_batch_of_its_parent`.
