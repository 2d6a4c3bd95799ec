# Tags by path delay writers while the root leader has no link to their log group

**Found by** an independent test of the forwarded confirmations. With 32 loops of `tag add`, a write took 6 to 7.5 s, against 0.5 s without the partition.

**Cause.** A tag that a writer has overtaken reserves the file while it confirms the path. Each confirmation tries the direct link for 200 ms first, and the tags take turns.

**Fix.** One lookup [serves all waiting tags](../../decisions/batched-path-changes.md), and is forwarded at once.

**Test.** `tags_delay_no_write_without_a_link_to_the_root_leader`.

**Cost.** This is a cost of [confirming the path](path-selects-version-after-replacement.md), which ends a wrong answer, so that fix stays.
