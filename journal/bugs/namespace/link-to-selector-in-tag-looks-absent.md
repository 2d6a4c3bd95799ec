# A link to a selector was absent within a directory tag

**Found by** an independent test of paths.

**Symptom.** With `view/0 -> ../base@t/0`, Zarr read fill values from `/run@final/view`, and a recursive copy omitted the file.

**Cause.** The resolution within a tree took `base@t` for a missing name.

**Fix.** A missing name with a selector that comes from a link's target gives `InvalidArgument`, like a link that leaves the tree. The tree does not retain that target, so following it would not give the state of the tag.

**Cost.** A dangling link to a name such as `user@host` gives that error too.

**Still open.** A path without a selector looks absent once its link to `DIRECTORY@TAG` is removed, because only paths with a selector are checked for former tags.

**Tests.** `test_a_link_to_a_selector_is_not_absent_within_a_tag`. `test_a_removed_link_to_a_tag_is_not_absent` is expected to fail.
