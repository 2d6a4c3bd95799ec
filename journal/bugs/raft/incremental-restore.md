# A restore of only the changed files went unnoticed

**Found by** an independent test of the operator's tools. A node was restored by the rule of `rsync -a` from a copy that was under 1 s older than its crash. It formed a majority
with a node that had been down, and an acknowledged write was gone.

**Cause.** Both proofs of an intact disk used the ctimes of files that had not changed since the copy: the sentinel and the generation files. The restore skipped them.

**Fix.** The watermark records the birth times of itself and of the current segment, which a replacement changes. A restore in place keeps those, but then sets the mtime, so the segment's ctime
exceeds both its mtime and the recorded ctime. The recorded ctime is needed because a segment is renamed before its first write, and a power loss may keep the times of the rename.
Storing the segment's ctime with each batch was rejected, because it costs a second write per commit.

**Still undetected:** an overwrite in place that sets no mtime. It leaves the same traces as a write of the node.

**Cost.** One `stat` when the watermark is opened. After a `chmod` of only the current segment of an idle node, its next start needs all voters. Format 4 ignores the new bytes.

**Tests.** `an_incremental_restore_is_detected`, and `a_restore_of_only_the_changed_files_is_detected` on a real file system.

**The check for a restore in place does not fire.** An independent test of the fix lost a write with `cp -p`: `WriteAheadLog::open` replays the log first, which writes the tail of the segment again and so
sets its mtime to its ctime. The unit test omits the replay. To try: read the metadata before the replay, and make the verdict durable before that write. It needs a test for needless waits after a
power loss, which the replay has hidden so far. `a_restore_in_place_that_sets_no_times_is_detected` is expected to fail.
