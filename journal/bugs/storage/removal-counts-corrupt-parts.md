# A removal counted corrupt copies and shards

**Found by** an independent test of `removal-drops-absent-disks.md`.

**Symptom.** Two nodes run without their second disks, and the third copy of a piece is corrupt. `fsck` reported it as unreadable, but `node remove`
dropped both nodes, which then refused to start with the only valid copies. The earlier releases do the same.

**Cause.** The check probed with fetches of zero bytes, which verify no chunk and ignore that the holder has marked the part as corrupt.

**Fix.** For each page of pieces, the root leader first asks the holders for their counts of corrupt pieces. It probes those that have none. The others must verify,
with `VerifyPieces`, the parts of the pieces that still lack a copy or enough shards. The previous release serves both requests, and no holder's code changes.
Answering `Corrupt` to a probe would have changed repair and handover, which use the same probes, and would not cover holders of that release.

**Tests.** `a_removal_counts_no_part_that_is_known_to_be_corrupt` fails without the fix. `a_removal_counts_the_valid_parts_of_holders_with_corrupt_pieces` shows that
repairable damage blocks no removal. Both cover copies and shards.

**Cost.** One status request for each holder and page. A holder that is up but silent now delays each page by 3 s even if the others have all pieces.
If too many holders of a group report corruption, the check reads that group's data, and it rereads the parts of an unreadable piece every second. Not timed on a large cluster.

## Still open

Damage that no node has detected counts as a valid part (`a_removal_counts_no_part_with_undetected_corruption`). Finding it would make every removal read all data,
which is what `fsck` does, so the manual again advises `fsck` between `node drain` and `node remove`. To lose data, the removed nodes must also hold the other parts on absent disks.
