# `LINK@SELECTOR` looked absent after the link had changed

**Found by** a review of the fix for ended tags, which left an expected failure.

**Symptom.** Zarr returned fill values once `/latest` was repointed, removed or dangling.

**Cause.** Former selectors were recorded and checked only under the directory's own path.

**Fix.** A link that is moved, replaced or removed receives the selectors below its target, and a lookup checks the path of each link on its way. The link receives nothing if the token of the change may not see those tags, since it could otherwise probe their names. Below a missing directory, each selector that has named a tag in it counts as a former one, which covers its links. `Tree.path` and the gateway's immutable URLs have no links.

**Still open.** If the directory of the link is renamed, and is created again or does not contain the link's target, the old path looks absent. Finding the links below a renamed directory takes unbounded work in one command, and recording a path when it is read would let readers fill the set. An unrestricted token that removes a link which a restricted one has planted makes the names of the target's tags probeable.

**Cost.** Each such link copies the ranges of its target, within [a budget](link-removal-stalls-root.md).

**Tests.** `a_former_path_of_a_tag_through_a_symbolic_link_is_never_absent`, `a_path_that_has_led_to_a_tag_through_links_is_never_absent`. `a_former_path_of_a_tag_through_a_link_in_a_replaced_directory_is_not_absent` is expected to fail.
