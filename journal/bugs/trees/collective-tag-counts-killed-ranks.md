# A collective directory tag counted the ranks of a killed job

**Found by.** An independent test of directory tags and the trash.

**Symptom.** A rank of the requeued job completed the attempt of the killed one, so the tag mixed two steps.

**Cause.** A fencing restore ended only the attempts of file tags, and a dropped call stayed until the lease timeout.

**Fix.** From format version 5, a fencing tree restore fails the unfinished tags of the tagged directory, and of the directories at and below its top. It does so before and after its changes. A dropped call withdraws its rank with the same request ID, so a delayed report has no effect either.

**Cost.** Two more commands for each fencing restore. A tag that is being recorded during one fails with `Fenced`.

**Test.** `a_fencing_restore_fails_the_ranks_of_its_directories_only` and `an_abandoned_rank_fails_its_attempt_before_the_lease_timeout`.
