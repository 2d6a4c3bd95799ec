# A file accepted writes after its removal was acknowledged

**Found by** an independent test of the core, with the link between the root leader and a log leader cut. `remove` returned after 2 s, a
write and a tag through an open handle then succeeded, and the file vanished later.

**Cause.** The root leader ignored the timeout of its wait for the deletion of the history.

**Fix.** That timeout interrupts the attempt, and each repetition of a removal waits again.

**Test.** `file_accepts_no_write_after_its_removal_is_acknowledged`.

**Cost.** While the file's log group is unavailable, a removal waits, and gives `OutcomeUnknown` at the client's timeout.
A repeated rename does not wait again if the fault begins between the closing of the replaced file's tags and its deletion.
