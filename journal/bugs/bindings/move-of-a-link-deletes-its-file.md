# Moving a link onto its own file deleted the data

**Found by.** An independent test of the mount and the namespace.

**Symptom.** `fs.mv("/work/mean", "/06/")` replaced `/06/mean` with the link `/work/mean` that led to it. So did `piecelog mv --replace`.

**Cause.** A rename applies to the link itself, while fsspec lists the link as its file. GNU `mv` refuses this case before it renames.

**Fix.** Both refuse it too. `rename` of the clients and of the mount keeps the POSIX behavior.

**Test.** `test_move_of_a_link_does_not_replace_its_own_file`.

**Cost.** One more lookup for each source.
