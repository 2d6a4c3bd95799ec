# A tag expired before its TTL

**Found by.** The simulator (`LostSecondCopy`, seed 15), before any release had the bug.

**Symptom.** A tag with a TTL of 101 ms was gone 58 ms after it was added.

**Cause.** The clock commands that only update the wall time (K96) left the monotonic time up to 100 ms old, but still started pending TTLs.

**Fix.** They carry the current monotonic time too.

**Test.** That seed, in `a_commit_survives_the_loss_of_its_second_copy`. It showed the bug only with the timing of this commit.

**Cost.** None in speed, availability or formats.
