# The release of a `flock` committed no batch of another file

**Found by** an independent test of the mount, as a lead from reading the code.

**Symptom.** With `--batch-writes`, a process wrote to an open file under a `flock` on a lock file. The next holder did not see the write, which could later overwrite its own.

**Cause.** A batch recorded only the exclusive `fcntl` locks of its writer.

**Fix.** It also records the writer's exclusive `flock`s, whose release or downgrade commits it first. They still fence no other file.
HDF5 holds a `flock` on each output, so closing one would commit half a step of all others. A lock that `libhdf5` has requested is therefore left out. So is every lock if the
written file has an exclusive `flock` itself, which covers a static HDF5.

**Cost.** More commits for programs that hold an unrelated `flock`. Each non-blocking exclusive `flock` reads the caller's mappings, if the mount has the option.

**Test.** `test_release_of_a_flock_commits_the_batches_that_it_protects` and `test_flock_of_unrelated_output_commits_no_batch`.
