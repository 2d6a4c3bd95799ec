# `node recover` loses old data that was compacted while the survivor was down

**Found by** an independent test of the operator's tools. One log node was down for 15 s, and the disks of the other two were then lost. After
the recovery, 117 of 128 ranges of a tag that the survivor knew were unreadable. None was wrong.

**Cause.** The lost log entries had replaced the pieces of that version by an image, and the storage nodes had reclaimed the pieces.

**Open; no fix was implemented.** Three designs were considered:

- Reclaiming a piece only once all three members know its death is exact. But one failed log node, which the fault model tolerates, would then
  stop all reclamation of its groups and fill the disks.
- Suspending the compaction of unchanged files while a member is down misses the 3 s until it is marked as down, and the old tags of files
  that are still being written.
- The image cannot be found again, because only the lost commit says which ranges its piece holds.

No design can be complete. The survivor's state names every byte that was live when it stopped, and clients may overwrite all of them while it
is down. A cluster that is over half full cannot hold both contents, yet must keep accepting those writes, since one failed node is within the
fault model. The loss of two log disks is outside it.

Replacing a failed log node promptly keeps the exposure short, and `fsck` names the affected files.

**Test.** `a_survivor_keeps_a_tag_that_was_compacted_in_its_absence` is expected to fail.

**Cost.** None, because nothing was changed.
