# A lack of descriptors counted as a damaged Raft log

**Found by** an existing fault test.

**Symptom.** All three nodes exited.

**Cause.** A regression of K69's fix, which took every error of a verification for damage, and replaced the file.

**Fix.** A lack of descriptors or memory skips that file until the next verification.

**Tests.** `test_a_lack_of_file_descriptors_is_not_corruption`, unchanged.

**Cost.** `fsck` does not report a Raft file that was skipped for that reason.
