# A snapshot that contradicted its overlap analysis stopped the node later

**Found by** fuzzing with the checksums disabled, and listed in the manual as a limit. No fault of a disk has produced such a snapshot.

**Cause.** Loading checked that no entry understates its visible bytes, but accepted every block with more than 65,536 rows. A later analysis
could then fail an assertion, or archive a visible entry.

**Fix.** Such a block is replayed into an owner map until every entry has lost the bytes that it counts as hidden.

**Test.** `understated_bytes_are_found_in_a_block_with_many_rows`. The fuzzer was not run again.

**Not changed.** A snapshot is not compared with the log that follows it. Commands validate their arguments against any state, and no
input that fails an assertion in this way is known, so there is no test for it.

**Cost.** Loading such a block takes time in proportion to the replayed rows; not measured.
