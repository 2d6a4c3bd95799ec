# K36: stores kept more space than their pieces

**Found by** simulations. The analysis and the fixes come from be582b6.

**Cause.** The seeds 200494 and 201338 showed the metadata of tiny simulated volumes, and no leak. A new check did find one: a
trimmed volume stayed after its last small piece had died. A store beyond its limit also reported too high a capacity, and a full
node whose blocked slot had no target never gave up another group.

**Tests.** `a_trimmed_volume_is_removed_when_its_last_small_piece_dies`, `a_store_beyond_its_limit_reports_no_higher_capacity`,
`a_full_member_gives_up_another_group_if_no_node_may_take_its_blocked_slot`, and `check_volumes_removed` in every seed.

**Not done.** That commit also doubled the capacity of the episode after such a timeout. The limit stays here, so a rare seed can
still time out. The two seeds were not rerun, because their random streams have changed.

**Cost.** A full node may move a group that it used to keep. Not measured.
