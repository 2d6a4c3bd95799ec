# The status is healthy although pieces are lost

**Symptom.** Three storage nodes restarted without the disks that hold their identities. They joined as new nodes, the changes of
their groups completed, and `status` said healthy while a file was unreadable. The same followed `node declare-disks-lost`.

**Cause.** Members repair what some holder lists. A piece of which no part is left is in no listing, so only its log group knows it.

**Fix.** The root group marks a storage group when it completes a change past an epoch with two lost members, or when an absent disk
is declared lost. The root leader then runs the check of a departure on the marked groups. A mark without that check would be
simpler, but two lost members usually lose nothing, and the status would then need an operator to become healthy again.

**Tests.** `the_status_reports_unreadable_pieces_until_the_disks_with_the_identities_return` and
`the_status_reports_the_pieces_of_lost_disks_until_their_file_is_removed`.

**Not covered.** One lost member beside one that was silently rolled back. `fsck` finds that.
