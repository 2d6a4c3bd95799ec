# `read --allow-stale PATH` returned a version that the path never had

**Found by** an independent check of recorded histories. A writer renamed `/current`, and then wrote through its handle. 62 of 412 concurrent
reads with the flag returned that write, on a healthy cluster. b3dce38 does so without the flag too.

**Cause.** `SourceVersion::open_snapshot` confirmed the path afterwards only without the flag, because that takes a majority.

**Fix.** `Client::open_stale_snapshot` confirms the path as other reads do. If no majority answers within 1 s, it asks any replica.

**The same mistake** was in fsspec's `info` and `ls`, which now confirm the path too. The gateway already did. The libraries' stale reads use a handle, which follows its file.

**Tests.** `a_stale_read_selects_no_version_from_after_a_replacement`, `a_majority_corrects_the_path_of_a_stale_read`,
`a_stale_read_of_a_path_needs_no_majority` and `test_info_describes_no_version_from_after_a_rename`.

**Cost.** One more lookup, and up to 1 s without a majority of the root group. A path that is replaced during every attempt gives a timeout. fsspec makes up to
one more lookup per file in `ls`, and two in `info`. None of this was timed.

**Still open.** If the only root replica that answers has missed the rename, it confirms the former file. That replica and the log group are in the
same state as if the file had been written and not renamed, when the read must succeed. A fix must record each rename in the file's log group, so a rename would
need that group's majority too. `a_stale_read_without_a_root_majority_selects_no_version_from_after_a_rename` is expected to fail.
