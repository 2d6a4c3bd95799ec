# `fsck` failed for ever on a file that a recovery before the upgrade had revived

**Found by** an independent test of operations. It is a regression of the check of removed files (`fsck-skips-removed-files.md`).

**Symptom.** At format version 2, the survivor of a log group missed a removal whose pieces were then reclaimed. After `node recover` and `upgrade`,
`fsck` reported an unreadable `removed file ID`, which no command could remove.

**Cause.** `fsck` takes every history without a path for one that a pin or a descriptor keeps. Only `node recover` deleted the others, and only from format version 3.

**Fix.** `upgrade` ends with the last step of a recovery, also if the cluster already has the format, so that an interrupted command can be repeated.
`node recover` also skipped that step if it had itself enabled the format. It now checks the new map; that was found by reading, and has no test of its own.
Ignoring such histories in `fsck` would have left their space in use, and needs a new request for the files that descriptors hold.

**Tests.** `an_upgrade_deletes_the_removed_files_of_an_earlier_recovery`, which starts at format version 3. `released_data_opens_whole_and_accepts_writes`
shows that the step keeps every version of the data of both releases.

**Cost.** `upgrade` takes one commit for each range of removed IDs, and 8 s longer if a log group does not answer. It skips such a group, and must then be repeated.
