# A restart of a holder lets a removal count its corrupt part

**Found by** an independent test of `removal-counts-corrupt-parts.md`. **Open.**

**Symptom.** A removal waited, because the only present copy of a piece was corrupt. After 5, 7 and 9 restarts of that holder, the nodes whose absent disks
had the valid copies were dropped, in 3 of 3 runs.

**Cause.** The marks of corrupt pieces exist only in memory. The removal's check can run before the restarted node has found the damage again.

**Fix.** Not tried. It needs durable marks, or a check that reads all data, which would also end the case of undetected corruption.

**Test.** `a_removal_counts_no_corrupt_part_after_a_restart_of_its_holder` is expected to fail.

**Cost.** None: nothing changed. The same independent test measured a cost of the earlier fix: while a removal waited for three absent holders, a holder with a corrupt
shard and 64 MiB of data read 846 MiB in 15 s.
