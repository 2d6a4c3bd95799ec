# A former member deleted the only copies during a rolling upgrade

**Found by** an independent test of `returned-disk-loses-pieces.md`.

**Symptom.** Three nodes without their second disks are drained to three nodes of b3dce38, and restart with the disks. 12 and 20 of 24 files were lost.

**Cause.** A member's refusal of `OfferPieces` counted as a confirmation of every piece.

**Fix.** After a refusal, the former member fetches zero bytes of the member's copy or shard of each piece, which both releases serve.
`ListPieces` was rejected, because it also lists a shard of another slot, or a shard where a conversion needs a copy. `VerifyPieces`
would read every moved piece on every member. Keeping all pieces would block each drain until the upgrade ends.

**Test.** `a_piece_that_members_of_an_earlier_release_lack_is_kept_until_their_upgrade` fails without the fix. With real members of b3dce38
and of df28858, each drain returned within 2 s, the former members kept 15 and 17 of 41 pieces, and no file was lost after the upgrade.

**Cost.** A second request for each page and old member. An old member does not copy a piece that it lacks, so that piece is unreadable
until the member's upgrade. `status` says so.
