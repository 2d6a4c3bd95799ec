# After the upgrade to format 5, an ended tag's version looked absent

**Found by** an independent test of the rolling upgrade. Zarr read fill values through `DIRECTORY@VERSION` on a mount, where format 4 had given `ESTALE`.

**Cause.** Format 4 calls every ended version expired, whatever its directory. Format 5 asks the set of former tag paths, which the upgrade derived only from the ended names and the existing tags.

**Fix.** The upgrade records all earlier versions for each directory that has or had a tag. Below level 5, an ended version of a directory with an ended name is expired.

**Cost.** In such a directory, an earlier version of another directory is expired instead of absent, as in format 4.

**Test.** `trees_of_format_4_are_whole_before_and_after_the_last_node_is_upgraded`.
