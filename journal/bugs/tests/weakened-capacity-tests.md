# The simulations of full stores were weakened after they failed

**Found by** two reviews of the history.

1. Before the release b3dce38, five commits had eased `overwrites-fill-disks` and `full-cluster-growth`.
2. The first attempt to undo that replaced the release's episodes with the original ones, and loosened three checks when seeds failed.

## The three loosened checks

| Check | Loosened | Now |
|---|---|---|
| Final reclamation | The timeout grew with the fill data | 120 s, as in b3dce38 |
| `wait_for_stores_below` | Deleted | 4 MiB within 120 s, as in b3dce38 |
| Balance under load | Repeated without clients, and then with up to four further nodes | One wait of 120 s, without exceptions |

## The episodes

All three historical workloads now exist side by side.

| | `overwrites-fill-disks`, `full-cluster-growth` | `growth-of-small-stores` | `overwrites-under-load`, `growth-under-load` |
|---|---|---|---|
| As at | b3dce38 | c591864, the parent of 86c34d7 | afb469c, the first version |
| Capacity | 6 MiB | 2 MiB above the fullest store | The same |
| Overwrites / appends | 30 to 200 KB / 128 KiB | None / 32 KiB | 8 to 50 KB / 32 KiB |
| Fill rate | 1 MB/s, after the garbage is gone | No pause | No pause |
| Clients while the stores fill | None | None | All |
| Clients during growth | One slow client | All | All |
| Clients during the balance | None | None | All |
| Added nodes | One per six, or doubled | One, or doubled | One, or doubled |

To verify the first column, run `git diff b3dce38 -- crates/sim/src/episode/disks.rs crates/sim/src/inspector.rs`. In the first file, it only
extracts shared functions. The second has further checks, and no changed limit.

`check_balance` requires two conditions at once. `check_length_spread` is the release's, unchanged. The other is 10 points by the space of the pieces,
as the manual defines utilization, from usage reports that it checks against the lengths and capacities. **This differs from afb469c and c591864,** which
required 10 points by the lengths. A shard of one byte takes a block of 4 KiB, so nodes with equal space have unequal lengths, and only the space fills a disk.

The sleep that 658277e added to `draining_the_sixth_node_converts_shards_to_copies` is removed too. Two bugs of the planner that these episodes
showed are in ../storage/spread-under-overwrites.md.

## Metadata filled small stores (fixed)

**Symptom.** Without its exceptions, `growth-under-load` failed 6 of the seeds 0 to 19. In the five that failed by their spread, 24 to 53% of each store was neither
pieces nor free. The added nodes were therefore full at a low utilization, and could take nothing.

**Cause.** A volume had 1/32 of the capacity, which on 2 MiB is 17 blocks. Two superblocks, two directories and a table take 5 of them. The first
header of a batch also took 16 blocks away from the data. The planner was right to give such a node nothing.

**Fix.** The capacity reduces a volume to no less than 512 KiB, and headers take at most 1/128 of a volume at a time. The reserves keep their sizes.
Stores that hold their pieces in volumes now have 6 to 15% of overhead, including their open segments. With the first change alone, 1 of the 20 seeds failed, and with both none.

**Tests.** `metadata_takes_little_of_a_small_store` fails without the fix, with 70% of pieces instead of at least 90%. The existing tests of power losses
at each step cover the changed allocation, because their volumes have 1 MiB.

**A test was replaced.** `a_store_that_overhead_fills_is_balanced` gave the seventh node of a model an overhead of one third, which no planner could balance. Six nodes at
90% hold 5.4 disks, the seventh takes at most 0.667, and so another keeps at least (5.4 - 0.667) / 6 = 0.789, which is 12 points more. The model now has the
overhead of one quarter that the store's test allows for the smallest simulated volumes, and the same limit of 10 points. Counting overhead as utilization would also
have passed, but only by changing the promise.

## The latency limited the deletion of files (fixed)

**Symptom.** One seed had needed over 120 s to reclaim a file of 11,552 blocks.

**Cause.** Maintenance has a budget per `AdvanceClock`, which bounds how long other commands wait. The leader proposed the next only after the last was applied,
so a budget of 0.2 ms was spent once per round trip, however idle the group was.

**Fix.** While a backlog lasts, the leader proposes one more command in each round, up to one per 2 ms of the round trip and at most 8. The state machine is unchanged.

**Test.** `the_deletion_of_many_blocks_takes_few_round_trips` deletes 100,000 blocks with latencies of up to 100 ms. It takes 6.7 simulated seconds, and 44 with one command at
a time. The original seed could not be rerun, because its random stream has changed. No seed below timed out during reclamation.

## Results with both fixes

| Episode | Seeds | Failed |
|---|---|---|
| `overwrites-fill-disks` | 0 to 99 | 0 |
| `full-cluster-growth` | 0 to 99 | 0 |
| `overwrites-under-load` | 0 to 99 | 0 |
| `growth-under-load` | 0 to at least 113; the sweep was then stopped | 8 |
| `growth-of-small-stores` | 0 to at least 36; the sweep was then stopped | 5 |

The seeds 0 to 59 of `growth-under-load` ran on a prototype of the same fixes. The random episodes passed on the seeds 0 to 119.
Every failure was a timeout of the balance. No seed lost data or returned wrong content.

## Open at the time

[A later change](../../decisions/repair-reserve.md) ended both failures.

We could not prove for any failing seed that no system could pass, so the checks have no precondition. Both episodes are left out of the random choice of episodes.
Their tests run seeds until one fails, because any change of timing changes which do.

An independent review confirmed that the release's episodes and limits are back, and that the replaced planner test was unsatisfiable. It noted that expected
failures alone would hide any other regression of these two episodes. The tests `growth_*_breaks_no_other_promise` therefore run four seeds each, accept only the
timeout of the balance, and require one success. It also found that `an_idle_store_returns_its_garbage` had lost the release's large pieces, which are back beside
the small ones. The overhead of 41% with small pieces has no test of its own. A second review noted that the accepted timeout also covers missing copies and
contradicting usage reports, and skips the rest of that seed. A failed balance is therefore reported only after all later episodes and checks of the seed have passed,
and the two tests accept only unequal utilizations or a storage group whose change is incomplete. The failing seeds 17 and 67 pass those later checks.

**`added_nodes_balance_a_full_cluster_under_load`.** In seed 84, one node gained 26 points in 0.7 s, which is less than the interval of the usage reports. We attribute that to steering.
The averages over 20 s were within 9 points, but the planner followed the momentary values and kept moving groups. In three seeds, stores with many segments of small pieces also had up to 41% of overhead.
Two attempts were tried on the 8 failing seeds, and not kept. Without steering while over 5% of the capacity is overwritten in 20 s, 4 still failed. With a tolerance of four
times that share in addition, 5 did.

**`one_added_node_relieves_a_full_cluster_of_small_stores`.** The fill uses the last 5% of every store, and leaves pieces without their last copy or shard. In the four seeds
that we examined, the added node filled up too, and no node had over 7.1% free. A member that lacks pieces then finds no successor, so its group's change never completes.
The same cause can leave copies pending on a full member without an open change, which seed 11 showed in a run of the full CI. The expected failure accepts that
symptom too, if no file is damaged. The test that must pass does not.
Letting such moves use the last 5% down to 1% left 1 failure in the seeds 0 to 49. It was not kept: it does not end the failures, and it takes from all nodes the
margin that keeps a nearly full cluster writable, which we had no time to test on real processes.

## Still open: overhead that differs between small stores

Both episodes still fail on some seeds, and any change of timing selects others. One of 24 seeds of `growth-of-small-stores` failed. In that and in one failure of
`growth-under-load`, the emptiest node was full, so no move could help: it had 5.2% free at a utilization of 81% against 94%, and 0.9% free at 49% against 65%.
The rest of such a store is neither pieces nor free. We suspect the headers and unused ends of segments of 64 KiB, but did not measure them. The checks are unchanged.

A later sweep measured it. `growth-of-small-stores` passed 60 seeds, and `growth-under-load` failed 3 of about 48. In each, the emptiest node was an added one with three
quarters of the others' capacity, and 28 to 49% of it was neither pieces nor free.

| Overhead | Example on a store of 1.7 to 2.4 MB |
|---|---|
| A segment has 1/32 of the capacity, and loses 20 KiB: two headers, a footer and an unused end | Files of 45 KB held 13 to 30 KB of pieces |
| A recycled file limits its next segment to its length, which can be three quarters of the usual size | 45 KB instead of 55 |
| An open segment takes the whole of a recycled file, and is not cleaned | Two files of 76 KB held 5 KB |

Truncating the unused end at sealing, and a recycled file on a nearly full disk, gave 72% of pieces instead of 60% in `overhead_of_segments_takes_little_of_a_small_store`, which
needs 75%. 46 seeds passed with it and none failed its balance, but 15 others, the slowest, ran out of real time on an overloaded machine, so that proves nothing. It was not kept: it changes
how a full disk reuses its files, for stores that only the simulator has. That test is an expected failure.

## Cost

No format or message changed. Only disks below 256 MiB, or volumes below 8 MiB, are affected by the store's fix. Below 16 MiB, an open volume can hold more dead space than before.
During a backlog, a log group with round trips of 4 ms or more applies up to 8 budgets in a row, which is about 1.6 ms by the budget's units. Neither was measured on real processes.
