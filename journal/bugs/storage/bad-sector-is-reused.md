# K3: a bad sector was reused

**Found by** a review of the volume store. The fix comes from be582b6.

**Cause.** Dead blocks were free even if a read of them had failed, so later pieces became corrupt.

**Fix.** A file with a corrupt piece is read from the device before any reuse. If that fails, its pieces move, and it keeps only
64 KiB around each bad sector.

**Test.** `a_permanently_bad_sector_damages_pieces_once_and_stays_allocated`. The corruption tests that ran only on segments (K57)
now also run on volumes, except the one that forges a batch of a segment.

**Limits.** A file is scanned only once it is sealed, and a restart before that forgets the suspicion.

**Cost.** One read of the whole file after a corrupt piece, and 64 KiB of space for each bad sector. Not timed.
