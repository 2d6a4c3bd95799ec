# Two remaining bugs in stale reads of tag patterns (open)

**Found by** an independent test of the fix for absent tags.

| Symptom | Cause | Expected failure |
|---|---|---|
| After `*-final` was absent, a lagging replica returns the removed `step-2-final` for `step-*` | Two patterns are related only if one matches the text of the other | `a_stale_read_returns_no_tag_that_an_overlapping_pattern_lacked` |
| After `step-*` gave 1 and `step-2` was absent, `step-*` needs a majority | The client cannot tell that the answer is not the absent tag | `a_stale_read_of_a_pattern_needs_no_majority_after_a_poll_of_the_next_step` |

**Fix.** Not tried. A replica that returned the name of the selected tag would settle both.

**Cost.** The second is a cost of that fix, which stays because it ends a wrong answer.
