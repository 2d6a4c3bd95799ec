# One voter could order the deletion of an abandoned log group

**Found by** a review. Every other answer that lets a node delete data needs a second voter that confirms the state, because a sole voter may be an outdated copy.
The root group reported abandoned groups without that, so storage nodes deleted their pieces right after `node recover`.

**Fix.** `GetGroupAssignment` fails for an abandoned group until the state is confirmed. Its callers ask again.

**Test.** `the_pieces_of_an_abandoned_group_remain_while_the_root_group_has_one_voter`.
