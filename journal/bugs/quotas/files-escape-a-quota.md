# Files were charged to the wrong quota, or to none

**Found by** an independent test of trees and quotas. The rename was found by reading.

| File | Cause | Fix |
|---|---|---|
| Created during `quota set` | It was linked with its old account, and assigned after both calls had returned | `quota set` waits for the creations and restorations that it overlaps, and for their assignment |
| Cloned or restored while a quota is set, or while a rename puts one above its path | It was linked without a check of its size | From feature level 5, the request starts again with the new account |
| Removed and open before `quota set` | An assignment visited only files with names | It also visits removed files, by their nearest former directory that exists |
| Removed and open in a nested quota whose directory is removed | Its account had no ancestors any more | From feature level 5, the account counts toward the enclosing one until its files are assigned |
| Hard-linked in two quotas | It was charged to the higher inode ID | It is charged to the innermost quota. `quota set` is refused if the two would not be nested |

**Rejected.** An account for each such hard link would be exact, but a tree from `cp -al` would put a million accounts in each response. Checking the links in `apply` would stall the root group, so the leader does it on a copy.

**Cost.** A new quota visits all hard links of the namespace once, and such checks run one at a time. If any link spans two accounts, renames and links wait for a second visit, because they could move a name into the directory.

**Not changed.** If format 4 has set both of two separate quotas, the file stays in one of them until a link is replaced.

**Tests.** `a_file_that_is_created_during_quota_set_is_limited_afterwards`, `a_clone_is_checked_against_the_quota_that_a_rename_gives_its_path`, `a_removed_file_counts_exactly_while_it_is_held`,
`a_held_file_stays_in_the_outer_quota_when_its_own_is_removed_with_its_directory`, `a_file_with_names_in_nested_quotas_is_limited_by_both`, `a_quota_is_refused_if_a_file_would_have_names_in_two_separate_ones`,
`a_rename_during_quota_set_puts_no_file_in_two_separate_quotas`.
