# The clone of a tagged file got the live mode

**Found by** an independent test of paths.

**Symptom.** With the tagged mode 600 and the live mode 644, `fs.copy` and `File.clone` gave the tagged content the mode 644.

**Cause.** These clients send no mode, and the root leader preferred the live inode to the tagged entry.

**Fix.** If trees hold the version and it is superseded, the clone gets the tagged owner and the bits that both modes share, or only the owner's if the owners differ. The latest version keeps the live mode, which lets users read it anyway. The log group names the trees, because a search of all trees would slow every clone.

**Cost.** While any directory has a tag, one request from the root leader to the log group for each clone without a mode.

**Test.** `test_a_copy_of_a_tagged_file_is_limited_by_both_modes`.
