# `cp` refused a tag pattern while tags were added

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** It reported that the file was replaced.

**Cause.** A regression of K86's fix: `stat` and `open` saw different inode numbers.

**Fix.** A pattern keeps one number, unless its process has another of its versions open.

**Tests.** `test_tag_pattern_keeps_its_inode_unless_another_version_is_open`.

**Cost.** None.
