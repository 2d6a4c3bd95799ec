# The restoration of a directory omitted links and empty directories

**Found by.** An independent comparison with other file stores.

**Symptom.** After `rm -r` under `--all-files`, `trash restore` exited with 0, but only one name of a file returned, and no symbolic link or empty directory. A protected file whose last name lay outside the policy was deleted at once.

**Cause.** The trash recorded only the last name of a regular file.

**Fix.** From feature level 5, it also keeps the last removed name of each path, with its kind, mode, owner and target. The client restores these after the files, with ordinary changes, so the usual permissions and quotas apply and no new command is needed. A file gets the strongest policy of its recorded names.

**Cost.** One record in the root group for each such name, during the retention. Without `--all-files`, only hard links are recorded, and only while there are fewer than 65,536 records. A restoration lists twice.

**Test.** `a_directory_returns_with_its_links_and_empty_directories` and `without_a_policy_only_the_names_of_tagged_files_return`.
