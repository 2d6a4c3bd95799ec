# Cleaning segments of format version 1 filled a nearly full disk

**Found by** a review of K37's fix, as a lead. It was reproduced with the store on a simulated disk, and not on real processes.

**Symptom.** A disk of 32 MiB was 91% full of pieces of 5,000 bytes in segments. After an eighth of them were deleted, it stayed 99% full,
so the logs had lost their reserve. With dead chunks instead of deletions, it was 98% full. On a disk that another program had filled,
deleting half of the pieces freed nothing.

**Cause.** The cleaner always moved pieces above 4 KiB to volumes, since format version 2. A volume pads them to whole blocks, which can exceed the
5% of garbage for which a full disk is cleaned. It also needs new space, whereas the cleaner's reserved files are segments.

**Fix.** The pieces go to a volume only if their padding is at most half of the segment's garbage, and if half of the disk's reserve stays free.
Otherwise they go to a segment, as in format version 1. That frees no dead chunk, so a segment whose garbage is mostly dead chunks
is not moved at all then. The store forgets those chunks until the next sweep, so that such segments do not keep others from being selected.

**Failed attempt.** Requiring the free space of an image for the move to a volume returned no dead chunks on a full disk, which is where they matter.

**Tests.** `padding_does_not_take_the_space_that_cleaning_frees_in_segments_of_format_version_1`,
`segments_of_format_version_1_are_cleaned_after_another_program_has_filled_the_disk` and
`a_full_disk_moves_pieces_for_their_dead_chunks_only_if_that_gains_space` fail without the fix.
`power_loss_at_each_step_of_cleaning_large_pieces_on_a_full_disk_loses_nothing` covers crashes.

**Cost.** No format changes. Dead chunks in old segments stay while their padding would exceed half of them. The cleaner still takes the
reserve for up to 250 ms, until the segments that it has emptied are discarded.
