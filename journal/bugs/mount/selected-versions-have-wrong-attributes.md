# Selected versions have wrong attributes, and a missing one is created

**Found by** independent tests of the mount, and a review of the manual's caveats.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cp` stored the holes of `grid@step-1` and `run@step-1/grid` as zeros | `st_blocks` counted the whole size | `VersionSummary` has the bound of the index, which covers all retained versions | `test_blocks_of_a_selected_version_omit_its_holes` |
| `cp -a` of two directory tags linked their files, and gave them the mode of the first | `st_ino` depended only on the file and its version | It also depends on the tree | `test_copies_of_two_tags_share_no_file` |
| Fortran's `OPEN` of a missing tag created an empty file, which then hid the tag | Its default is `O_RDWR` with `O_CREAT` | Beside a file `NAME`, an open of `NAME@PATTERN` that would read existing content creates nothing | `test_default_open_of_fortran_does_not_create_a_missing_tag` |

Refusing every such name was rejected, because archives contain names such as `icon` and `icon@2x`. The first fix refused every suffix for such opens. An independent test
showed that `flock job@host.lock` and SQLite's journal of `alice@example.org.db` then failed beside `job` and `alice`. Only a suffix with `*` is now refused, and a missing tag name or version is still created
(`test_lock_files_and_journals_are_created_beside_the_prefix_of_their_name`).

**Cost.** A lookup below a directory tag sends one request to the log group, if its file has at least 1 MiB. Two tags no longer share the cached pages of an unchanged file.

## Times below a directory tag

`make` missed a new tag behind `run@step-*/grid` if the file was written before the target was built, as it is when a step is tagged after its last write. The root group now
records when a name is reused, and when a removal lets a pattern select an earlier tree. The mount shows no earlier time than that of the selection.

Using the time of the tag for every name, as file tags do, was rejected: `cp -a run@step-1` would lose all recorded times. A rename of another tagged directory onto the name still changes only the inode numbers.

At first, the removal of any later tag advanced the times of every pattern, and broke `getcwd` below it. A tree now keeps the removed names, at most 8; beyond that, similar ones merge into a prefix.
A pattern that may match such a prefix, as one that begins with `*` always does, still advances without need.

**Tests.** `test_times_advance_whenever_a_selector_selects_another_tree`, `test_removal_of_a_tag_that_a_pattern_does_not_match_changes_nothing`.
