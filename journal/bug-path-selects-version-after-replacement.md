# `stat` and `pin` of a path returned a version that the path never had

**Found by** an independent test, as a lead from reading the code.

**Cause.** The root group resolves the path, and the log group answers later. A replaced file that has tags or is open still accepts writes
through its handles, so the answer could be a version from after the rename.

**Fix.** Both calls resolve the path again afterwards, and start again if it names another file. So do the gateway, the CLI's
reads and downloads without `--allow-stale`, and the status of a path. The test covers only the last of these three.

`log`, `diff`, `restore`, `tag add` and `pin release` were fixed later, in the same way. A change cannot start again, so `restore` and `tag add`
first pin a confirmed version. Tagging that number would let concurrent `tag add --replace` calls move a tag backwards. `tag add` therefore sends its
selector, and moves the tag to the pinned version only if it got another version and the path has changed. `restore --fence PATH` keeps
its selector too, because a number would revert the writes since the pin. A collective tag stays with the file that its ranks opened.

**Test.** `path_selects_no_version_that_its_file_got_after_a_replacement` fails without the fix.
`path_tags_no_version_that_its_file_got_after_a_replacement` covers the client calls of those commands.

**Cost.** One more round trip to the root group for each call, and two for `PATH@SELECTOR`; not measured.
