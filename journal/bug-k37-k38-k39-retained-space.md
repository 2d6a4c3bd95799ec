# K37 to K39: space that is not returned (open)

**Found by** reviews of the manual and the journal. No fix was tried.

**K37.** A record of a segment cannot describe released chunks. `a_large_piece_in_a_segment_returns_its_released_chunks` is
expected to fail. The space of packs has no such test.

**K38.** Volumes pad each piece to 4 KiB. `an_idle_store_of_small_pieces_returns_its_garbage` has the small pieces again, and is
expected to fail.

**K39.** Nothing was run.
