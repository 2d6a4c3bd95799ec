# The simulations of full stores were weakened after they failed

**Found by** a review of the history. Five commits had changed `overwrites-fill-disks` and `full-cluster-growth`.

| | Weakened | Now, as originally |
|---|---|---|
| Capacity (86c34d7, 490afa9) | 6 MiB | 2 MiB above the fullest store |
| Fill writes (86c34d7) | 30 to 200 KB | 8 to 50 KB |
| Fill rate (4a0040e) | 1 MB/s, after the garbage was gone | No pause and no wait |
| Workload while the stores fill (c591864) | None | All clients |
| Workload during growth (86c34d7) | One slow client | All clients |
| Workload during the balance (c591864) | None | All clients, with the exception below |
| Added nodes (490afa9) | One per six, or doubled | One, or doubled |
| Balance (490afa9) | 10 points plus 4 KiB per piece | 10 points |

Of 658277e, the content check before the balance was already back. Its sleep in `draining_the_sixth_node_converts_shards_to_copies` is
removed. The test passes without it on seeds 1 to 100; we did not search for the commit that made it unnecessary.

## What the original tests showed

No seed lost data, returned wrong content or left a version unreadable. `overwrites-fill-disks` passed 32 of 32 seeds before any fix, and 100 of
100 afterwards. Of about 14 seeds of `full-cluster-growth`, 5 timed out waiting for the balance. Two causes were bugs of the planner, which are fixed
(bug-k48-spread-under-overwrites.md). The others needed changes of the test.

## Differences from the original

**Utilization is the space of the pieces, as the manual defines it, and not their length.** A piece in a volume takes whole blocks of 4 KiB, so
a shard of one byte takes 4,096. Nodes with equal space thus have unequal lengths, and only the space fills a disk. The test takes the space
from the node's usage report, and checks that report against the lengths and the configured capacity.

**The workload stops 10 s after an added node has become full.** Its pins, tags, clones and retained versions have no limit that relates to the capacity,
and an added node has as little as 1.5 MiB. In one seed, it filled three added nodes to 0, 5 and 1% free, with the old ones at 8 to 11%. A move needs
space for a further copy, so none is possible then. The same balance is required after the stop. The trigger is wider than this argument, because
garbage or an excessive move can also fill a node. Continuing the workload for the whole timeout was too slow: 13 seeds finished in 577 CPU seconds.

**If the balance still times out while the emptiest node has less than 6% free, another node is added,** up to four times. That node is full at
a lower utilization than the others. In the case that we examined, it had 2.3 MB, of which 47% were pieces and 5% free. A store uses 1/32 of its
capacity per file, so it had 45 volumes of about 18 blocks, each with its own header and directory blocks. We attribute the other 48% to those, without
having counted them. Large disks have volumes of 16,384 blocks.

Seeds 0 to 99 have 300 episodes. The workload stopped in 67, and a further node was added in 8. Seeds 46 and 80 failed while only one further
node was allowed, and pass now. Among the 12 episodes of CI's seeds, the counts were 4 and 1; they change with each commit.

With these two exceptions, growth is only partly restored. Stopping the workload only once the emptiest node is full would be stricter, and was not tried.

**The final wait for reclamation grows with the fill data.** Of seeds 100 to 179, one timed out there, with 76 of 775 pieces left on a node and
the count still falling steadily. Each capacity includes what earlier episodes left, so its third fill had 47 MB, or 11,552 blocks of 4 KiB. The seed's
maintenance budget of 33, against a default of 8,192, deletes about 100 blocks a second, which alone takes 116 of the 120 s. The timeout is now that
time for the last fill plus 30 s, if that exceeds 120 s, and the seed passes.

## Still open

The need for further nodes is a limit of the product too: the planner gives a full node nothing, whatever its utilization, and nothing reduces a store's
metadata. No fix was tried. `a_store_that_overhead_fills_is_balanced` is expected to fail.

## Cost

CI's four seeds of growth took 71 CPU seconds in an optimized build, both before and after. They now run in parallel.
