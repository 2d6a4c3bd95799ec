# A fenced handle could remove tags and shorten the retention

**Found by** an independent test, as a lead. A surviving rank of a failed job could thus delete the checkpoints of the restarted run.

**Cause.** `RemoveTag` and `SetRetention` carried no fence count.

**Fix.** From format version 3, the client wraps both in `Fenced`, which the state machine checks. Before that, it compares its fence count
with the file's status first, which leaves a race with a concurrent restore.

**Test.** `fenced_handle_removes_no_tag_and_changes_no_retention` fails without the fix.

**Cost.** One more query per call before `piecelog upgrade`.
