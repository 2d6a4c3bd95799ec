# Writes that fit their quota were refused

**Found by** an independent test of trees and quotas, in three ways.

| Symptom | Cause | Fix |
|---|---|---|
| Parallel writers of one file failed at 80% of the quota. Open MPI reported success, so slabs were missing | The growth was computed before other ranks extended the file, and the free bytes afterwards | The log leader computes it again from the target size, and fails the request only if both values exceed the free bytes |
| A checkpoint failed just after the previous one was closed and removed on the mount | A mount keeps the hold of a closed file for 500 ms, and a refusal waited only 500 ms for deletions | A refusal waits for all deletions that have begun, and for 1 s if the quota has a removed file that is held |
| A tree restore failed although the tag fits | It removed the extra files last | After a refusal, it shrinks and removes first, and starts again |

A fourth was found by reading: the groups report their bytes at different times, so the sum could be one that never existed. A measurement now omits what they may have added since its start.

**Rejected.** Asking the mounts for their holds would be exact, but needs a new request, and a dead mount would block every refusal. Always removing first in a restore would remove files before a failure that has another cause.

**Cost.** A refusal reads the groups of its quota twice, and takes 1 s longer while a removed file is open there. A mount that reports a closed file more than 1 s late can still cause a refusal.
A restore of a tag that does not fit leaves the extra files in the trash.

**Tests.** `parallel_writers_of_one_file_fill_its_quota`, `a_removed_file_counts_exactly_while_it_is_held`, `a_tree_restore_succeeds_if_the_tag_fits_the_quota`, and `grants_and_refusals_are_exact_under_faults`.
