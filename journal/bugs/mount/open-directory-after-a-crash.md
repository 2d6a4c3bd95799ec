# No open directory could be listed after a crash

**Found by** `crates/faults/tests/promises/run`, whose readers keep a descriptor of `DIRECTORY@step-*`.

The manual allows `ESTALE` for a listing in progress. The successor knew no directory handle, so it also refused listings that began later.
A read at offset 0 now restores the handle. The test is `test_an_open_directory_keeps_its_resolution_after_a_crash`.
