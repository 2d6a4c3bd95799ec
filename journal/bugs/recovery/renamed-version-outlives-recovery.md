# After `node recover`, stale reads of a renamed file needed a lost version

**Found by** an independent test of the fix for the barriers of renamed directories.

**Symptom.** The survivor had missed the writes before `mv /draft /final`. When the group later lost its majority, `read --allow-stale /final` timed out.

**Cause.** The entry records the version at the rename as the minimum for stale reads. A recovery lowered only the barriers of directories.

**Fix.** The root leader lists the files of the log group, and logs `LowerVersion` for each entry whose version exceeds the latest one of its file.

**Rejected design.** A replica could accept any minimum that it knows to be skipped. But a client also asks for its last known version plus 1, to get
a replica with newer tags, and after a recovery that number is skipped too.

**Tests.** `a_renamed_file_needs_no_version_that_a_recovery_has_lost` and `a_recovery_lowers_the_version_of_a_rename_only_to_the_surviving_one`.

**Cost.** A new root command at level 3. A recovery takes one more scan of the namespace for each log group, and one request for every 8,192 files.
A file that is renamed during that step keeps its version until it is written or the command is repeated.
`a_file_that_is_renamed_during_a_recovery_needs_no_lost_version` shows that with 200 files, and is expected to fail. One file alone missed the interval.
