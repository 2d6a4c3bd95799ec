# A tag with an entry `@TAG` could not be restored

**Found by** an independent test of paths, before the release.

**Symptom.** After the removal of `/run/@daily`, each `restore /run@daily` failed with "names a directory tag, which is read-only".

**Cause.** A regression of [`DIRECTORY/@TAG`](selector-after-slash.md), whose protection also refused the creations of a restore.

**Fix.** For a change whose location follows no links, as those of a restore and of `sync` do, `@NAME` below the root directory is an ordinary name. Dropping the protection would have let a mistaken write hide the tag.

**Test.** `test_a_restore_creates_an_entry_that_is_named_like_a_selector`.
