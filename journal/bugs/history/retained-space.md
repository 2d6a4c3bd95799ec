# K37 to K39: space that was not returned or not counted

**Found by** reviews of the manual and the journal.

## K37: pieces of format version 1 released no chunks

**Cause.** A record of a segment cannot describe released chunks, so the store ignored their release.

**Fix.** The catalog remembers them and counts them as garbage. The cleaner then selects the segment by its usual rule, and moves its
pieces to a volume, where the next hourly sweep releases the chunks.
`a_large_piece_in_a_segment_returns_its_released_chunks` was expected to fail, and passes.

**Failed attempt.** The cleaner first omitted the remembered chunks. An independent test showed that this lost data: `node recover` made them live
again, `fsck` found them intact, and a later cleaning dropped them. The test now requires whole pieces after the move.

**Cost.** A list of ranges in memory for each such piece, and one copy of it.

Inline writes still keep whole chunks or stripes of their packs. That is the documented unit of release, and was not changed.

## K38: an idle store of pieces up to 20 KB kept 1.32 times their bytes

**Cause.** The first guess was padding, but that is only 16% of these pieces. An idle store also kept 5% of dead space for puts that did not come.

**Fix.** Without puts, a volume is trimmed once its dead space exceeds 1/64 of its size or 5% of its live bytes. The second rule
came from a review, which noticed that sparse volumes exceeded the documented 5%.
`an_idle_store_returns_its_garbage` has its small pieces again,
with the same limit, on 8 seeds. It measures 28.8 and 20.2 MB instead of 30.1 and 21.0, against limits of 29.5 and 20.3.
The test of random overwrites had lost its small pieces too, and now runs with both sizes.

**Cost.** More trimming after a load ends; not measured. The padding remains.

## K39

| Suspicion | Result |
|---|---|
| Ended leases are not in the memory estimate | Confirmed: 500,000 leases with one live write each took 352 bytes each, and the estimate was 82. From feature level 3, each is charged 270 bytes (`ended_leases_are_charged_while_their_pieces_are_live`) |
| An image of a hole stays live beyond a truncated size | Only the property test makes such an image, because [compaction keeps holes](../../decisions/dead-chunks.md). Not run |
| The root keeps the IDs of departed nodes | It needs them to refuse those nodes, and there is one for each replacement. Not run |
| Disk usage was not flat in the full-size run | That run needs its machines, and was not repeated |
