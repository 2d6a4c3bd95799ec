# K2: a failed fsync, a restart and a power loss lost pieces

**Found by** a review of the volume store. The fix comes from be582b6.

**Cause.** A failed fsync marks its pages clean, so the loaded directory could be torn on the disk while the other one was
overwritten.

**Fix.** The loaded superblock and directory are written again before any change. A failed simulated fsync now stores some of its
sectors.

**Test.** `a_failed_fsync_and_a_power_loss_in_consecutive_trims_lose_nothing`.

**Cost.** One more directory write for each reuse or trim.
