# A test corrupted the dead record of a hedged upload

**Found by** an audit of the Rust tests that use real processes, threads, files, clocks or unfixed seeds.

**Symptom.** `a_drain_names_an_unreadable_piece_and_ends_when_its_file_is_removed` can find 0 unreadable pieces where it expects 1.
It had not failed by itself: its first steps passed 47 of 47 runs. With two storage nodes paused for 300 ms during the write, they
failed 16 of 47 runs.

**Cause.** If two members need over 20 ms, the client hedges the upload in another group. A member of both groups then has two
records with the same data. `try_corrupt_data` changed only the first, which may be the dead one, and the live copy stayed valid.

**Fix.** It changes every record with the data. With the same pauses, 98 of 98 runs passed.

**Cost.** None: only tests changed.

## The rest of the audit

No other test failed. The machine's 32 cores had a load average of 60 to 430, so an idle machine's interleavings were not sampled.

| Tests | Runs |
|---|---|
| End-to-end tests of the CLI, some on a tmpfs | over 1,700, of which 47 add one node to six full ones |
| `fault_sets` | over 110 |
| `storage_service` | over 2,000 |
| Unit and integration tests of other crates | over 3,000 |
| Property tests | 300,000 cases each, and 60,000 for erasure coding |
| Simulated cluster tests of the server | 2 each, with identical debug logs |
| The simulator's two expected failures | 2 each, with identical messages |

`a_change_waits_for_the_only_node_that_may_have_a_piece` copies the directory of a running node, so `cp` could miss a segment that is
being renamed. That did not occur in over 1,600 runs, and the test is unchanged.
