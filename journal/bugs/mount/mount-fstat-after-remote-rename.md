# `fstat` misses changes of a file that another machine has renamed

**Found by** an independent test of the mount. The previous release has it too. **Open.**

**Symptom.** Machine A has a file open. B renames it, and runs `chmod` and `utime`. `fstat` on A keeps the old mode and time. The size and the data are right.

**Cause.** `refresh_open_entry` finds the entry by its path. The root group has no index from files to paths (`../../decisions/namespace.md`).

**Fix.** Not tried. It needs that index in the root's state and a new request. Failing `fstat` with `ESTALE` instead would break
every reader of a file that is published by a rename.

**Test.** `test_fstat_shows_a_mode_that_another_machine_set_after_a_rename` is expected to fail.

**Cost.** None: nothing changed.
