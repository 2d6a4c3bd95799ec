# `MAP_POPULATE` spins after the mount has exited (open)

**Found** during the development of the shutdown, and reproduced. A fatal signal ends the call.

**Cause.** In the source of Linux 6.12, `filemap_fault` (mm/filemap.c) drops the mapping's lock for the read, and then asks for a retry whatever the read returned.
`__mm_populate` (mm/gup.c) repeats the same address as a new attempt, so a permanent read error never ends the loop.

No process of the mount remains to answer. Leaving a size of 0 at the exit would end the loop, but `sendfile` would then report the end of the file: a wrong answer
in place of a hang. That was not built.
The holder could deny those copies, but that size also ends every existing mapping, including those of running programs.

**Test.** `test_populating_a_mapping_returns_after_the_mount_has_exited`, expected to fail.

**Cost.** None, because nothing was changed.
