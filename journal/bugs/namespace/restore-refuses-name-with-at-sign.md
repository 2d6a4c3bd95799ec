# A tag with an entry `@TAG` could not be restored

**Found by** an independent test of paths, before the release.

**Symptom.** After the removal of `/run/@daily`, each `restore /run@daily` failed with "names a directory tag, which is read-only".

**Cause.** A regression of [`DIRECTORY/@TAG`](selector-after-slash.md), whose protection also refused the creations of a restore.

**Fix.** For a change whose location follows no links, as those of a restore and of `sync` do, and for a file from the trash, `@NAME` below the root directory is an ordinary name. Dropping the protection would have let a mistaken write hide the tag.

**Still open.** `trash restore` cannot recreate such a name for a symbolic link, an empty directory or a further hard link, since it sends ordinary changes for them. A missing `@types/x` in a directory with tags gives `VersionNotFound` instead of `NotFound`.

**Tests.** `test_a_restore_creates_an_entry_that_is_named_like_a_selector`, `test_the_trash_restores_an_entry_that_is_named_like_a_selector`. Links are restored too since the trash follows no links. `test_a_missing_name_with_a_leading_at_sign_is_not_found` is expected to fail.
