# `stat` and `pin` of a path returned a version that the path never had

**Found by** an independent test, as a lead from reading the code.

**Cause.** The root group resolves the path, and the log group answers later. A replaced file that has tags or is open still accepts writes
through its handles, so the answer could be a version from after the rename.

**Fix.** Both calls resolve the path again afterwards, and start again if it names another file. So do the gateway, the CLI's
reads and downloads without `--allow-stale`, and the status of a path. The test covers only the last of these three.

`log`, `diff` and `pin release` were fixed later, in the same way.

**`restore` and `tag add`** cannot start again after their effect. Two attempts were
built and undone, after an independent test of the fixes had shown worse bugs in plain use:

- `restore` pinned a confirmed version and restored that number. Selection and fence were then no longer one commit, and `restore --fence PATH@step-*`
  restored an outdated step in 15 of 20 trials.
- `tag add` moved its tag back to a confirmed version if the path had changed. It could not tell a rename after the tagging from one before it, and so moved
  a tag that others had seen.

The third attempt moves the confirmation into the log leader. It notes the file's latest version, asks the root group for the path, and logs
the change with that version as a bound. A selection beyond the bound has no effect. The leader then repeats these steps while it refuses the
file's other commits, so a steady writer cannot starve the change. If the path names another file, the log records a refusal, and the client
resolves the path again. Selection, fence and effect stay one commit, and no tag is moved afterwards.

Rejected, and not built: a bound from the client starves a distant client, because its window is two of its round trips. Tagging a pinned version
lets two concurrent `tag add --replace` move a tag backwards.

Its tests are `path_tags_no_version_that_its_file_got_after_a_replacement` and `path_restores_no_version_that_its_file_got_after_a_replacement`,
which were expected to fail before, `a_distant_client_tags_and_restores_the_newest_step_of_steady_writers` and
`a_repeated_restore_of_a_renamed_path_returns_its_first_result`.

It costs one query of the root group by the log leader. If a commit overtakes the first attempt, the file's commits are refused
as overload for two log entries and a second query, which is limited to 1 s. It needs a new command, so before `piecelog upgrade` both stay with the file that they opened.

**Test.** `path_selects_no_version_that_its_file_got_after_a_replacement` fails without the fix.
`path_selects_no_unpinned_version_from_after_a_replacement` covers the client call of `log` and `pin release`.

**Cost.** One more round trip to the root group for each call, and two for `PATH@SELECTOR`; not measured.

## Two regressions of the confirmation

A later test of the connectors found both.

**A path was reported as absent** if a replacement was undone during the call. The confirmation reported `NotFound`, and a third lookup found the
first file again. One loop now does both. The test is `a_path_is_not_absent_while_a_replacement_is_undone`.

**A distant client never finished** while a publisher replaced the path 10 times a second, because four requests had to fit between two
renames, and the loop had no deadline. It now ends at the timeout, and `pin` sends two of its requests concurrently. A call without a tag needs no
confirmation if the file still has the version that its rename recorded in the entry, as a published file does. The test is
`a_call_on_a_continually_replaced_path_succeeds_or_times_out`.

That shortcut at first let `/api/tags` list tags that the replaced file got later. The gateway now always confirms.
