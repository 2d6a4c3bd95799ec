# A mount that is covered during its start puts its guard on the other file system

**Found by** an independent test of `guard-on-parent-file-system.md`. The code before that fix has it too. **Open.**

**Symptom.** Two mounts started at once on one directory. In 3 of 40 starts, both reported success, and reads hung or got `EPERM`.

**Cause.** `open_root` opens the path again after the `mount` call, and accepts any device but the covered one.

**Fix.** Not tried. The mount could confirm its root by a request that it receives itself, but it could then unmount neither file system by path.
`fsmount` returns a descriptor of the root, but `fuser` does not use it.

**Test.** `test_mount_that_is_covered_during_its_start_blocks_no_other_file` is expected to fail.

**Cost.** None: nothing changed.
