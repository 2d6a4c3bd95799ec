# Calls in a directory that another machine has removed fail with `ESTALE`

**Found by** an independent test of the mount. The previous release has it too. **Open.**

**Symptom.** With `rm -rf` of one tree on two mounts, 2 of 5 rounds failed with `Stale file handle`, and one left the tree. `rm -f` ignores only `ENOENT`.

**Cause.** `confirm_path` reports `ESTALE` whenever the path of a directory no longer names it, whether it was moved or removed.

**Fix.** Not tried. The root's precondition fails alike for both. `ENOENT` for both would be a wrong answer for a moved directory:
`rm -f` would report success for a file that still exists.

**Test.** `test_directory_that_another_machine_removed_has_no_entries` is expected to fail.

**Cost.** None: nothing changed.
