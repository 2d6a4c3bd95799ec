# `stat` and `pin` of a path returned a version that the path never had

**Found by** an independent test, as a lead from reading the code.

**Cause.** The root group resolves the path, and the log group answers later. A replaced file that has tags or is open still accepts writes
through its handles, so the answer could be a version from after the rename.

**Fix.** Both calls resolve the path again afterwards, and start again if it names another file. So do the gateway, the CLI's
reads and downloads without `--allow-stale`, and the status of a path. The test covers only the last of these three.
Commands that open a handle first (`log`, `diff`, `restore`, `tag`, `pin`) stay with the file that they opened.

**Test.** `path_selects_no_version_that_its_file_got_after_a_replacement` fails without the fix.

**Cost.** One more round trip to the root group for each call, and two for `PATH@SELECTOR`; not measured.
