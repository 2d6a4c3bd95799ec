# Five wrong statements of `status`

All were **found by** a review of the project's records. The tests are in crates/server/tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| K40: "unavailable" with two of nine storage nodes down | Every storage group needed an upload quorum, although clients choose among groups | One replicated group must accept uploads, and every group must be readable | `a_cluster_is_available_until_storage_groups_are_unreadable` |
| K41: an ordinary repair came with the advice to declare the dead node lost | A copying member listed every down peer as awaited | It does so only if a piece is deferred, or the peers that are up cannot cover the earlier epochs | `a_dead_member_is_not_awaited_while_the_others_suffice` |
| K42: a leadership transfer showed as degraded | The answers of the nodes stem from different moments | Members that disagree about their leader are queried again after 100 and 200 ms | `a_leadership_transfer_is_no_problem` |
| K42: "awaiting reclamation" was too low while a node was down | The bytes of the answering nodes were divided by all three copies | They are divided by the mean number of members that answered | `the_estimate_of_dead_data_includes_the_copies_of_a_down_node` |
| K42: the cost of one more failure ignored pieces that await repair | Risks counted only members | A further risk is listed while a member is down and a node reports missing or corrupt pieces | `pieces_that_await_repair_are_a_risk_while_a_member_is_down` |

**Cost.** While a group has no agreed leader, `status` takes 0.3 s longer.
