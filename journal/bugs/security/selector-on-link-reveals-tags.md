# `LINK@SELECTOR` revealed foreign directories and tags

**Found by** an independent test of directory tags and restricted tokens.

**Symptom.** The errors of `stat` and `rm` depended on whether the target of the link, and a tag that matches a pattern, existed.

**Cause.** The scope was checked for the missing name, but not for the link that its selector follows.

**Fix.** `check_selector` checks the link's target and the access to its tags, for lookups and, from feature level 5, for changes.

**Cost.** A restricted token cannot create `NAME@TEXT` beside a link or directory `NAME` whose tags it may not read.

**Tests.** `a_selector_on_a_link_reveals_nothing_outside_the_paths`.
