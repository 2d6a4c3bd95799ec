# `fsck` skipped removed files that were still retained

**Found by** an independent test, as a lead. In a simulated cluster, `fsck /` verified 0 pieces and was clean while a pin kept a removed file with a corrupt copy.
The same held for an unlinked file that a mount has open.

**Cause.** It listed only paths, and `ListLivePieces` refuses a deleted file.

**Fix.** A check of `/` first lists the files of every log group with `ListStoredFiles`, and verifies those without a path through `ListStoredPieces`.
A group whose hosts are all lost is omitted, because it would fail every later check.

**Test.** `fsck_verifies_a_removed_file_while_a_pin_or_hold_keeps_it`.

**Cost.** It needs format version 3, and one request for every 8,192 files. `fsck /` now fails while a log group lacks a majority even if no path leads to it.
