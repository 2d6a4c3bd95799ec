# A test corrupted the dead record of a hedged upload

**Found by** an audit of the Rust tests that use real processes, threads, files, clocks or unfixed seeds.

**Symptom.** `a_drain_names_an_unreadable_piece_and_ends_when_its_file_is_removed` can find 0 unreadable pieces where it expects 1.
It had not failed by itself: its first steps passed 47 of 47 runs. With two storage nodes paused for 300 ms during the write, they
failed 16 of 47 runs.

**Cause.** If two members need over 20 ms, the client hedges the upload in another group. A member of both groups then has two
records with the same data. `try_corrupt_data` changed only the first, which may be the dead one, and the live copy stayed valid.

**Fix.** It changes every record with the data. With the same pauses, 98 of 98 runs passed.

**Cost.** None: only tests changed.
