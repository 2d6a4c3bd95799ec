# A rebuild uses the whole cluster

**Problem.** A lost node was in six coded groups, so six nodes rebuilt it. Each fetched four shards per rebuilt one within its repair rate of 200 MiB/s.
That gave about 200 MB/s in any cluster, or 42 hours for 30 TB. A wiped node's data was rebuilt on others, and then moved back.

## Options

| Option | Limit, calculated for 40 KB pieces | Result |
|---|---|---|
| Count only the stored bytes toward the rate | 6 × 115 MB/s | Not built. Each receiver would take in up to 800 MB/s |
| More groups alone | 43 MB/s per group | Not built. Two hours need about 100 groups per node, and 50,000 in a map of 1,000 nodes |
| Split the groups of a lost node | The same | Not built. Splits are permanent, and each half compares the pieces of the whole origin |
| **The other members decode** | 115 MB/s per group (200 for large pieces), and 42 MB/s per node | Chosen. The network carries the same four shards. It also helps existing data |
| **Up to 24 groups per node** | 1.5 GB/s among 36 nodes; 2.8 GB/s (4.8 for large pieces) from about 100 | Chosen, from 19 nodes. Only new data fills them |

A client still prefers two coded groups and their four subsets, so it needs 12 nodes. A map of 1,000 nodes has 12,000 groups instead of 4,333. It
would take about 2 MB with tagged fields, so messages pack it into 421 KB. In memory it is 2.8 times as large as before.

## Measurements

Real processes of a debug build on one busy machine, with data in memory and a repair rate of 1 MiB/s, scaled to 200. The time runs from
`node remove --lost` until `status` is healthy. Each figure is one run with 36 storage nodes and 1,500 to 2,000 writers.

| Design | MB/s |
|---|---|
| 97b0e16, with 45 MB per node | 270 |
| Members decode equal shares; 24 groups; 81 MB per node | 690 |
| A node's own shards go before those that it decodes for others | 713 |
| Shares in inverse proportion to a decoder's changing groups | 1,095, 1,163 and 1,031 |

We blamed the long tail first on receivers that were busy decoding, which the third row refutes. The cause was that nodes which join together
share most of their groups: one was in 22 of the lost node's 24, and every batch waited for it. That placement remains, and concentrates the reads of a rebuild.

In virtual time, where all nodes form the cluster together, 12 nodes reach 1.6 times the repair rate, and 36 nodes 4.8 times. Larger clusters were not measured.

**Failures.** A decoder that was busy with more urgent groups made the receiver decode by itself, at four times the cost, which delayed the urgent groups
further: two lost nodes took over 120 s instead of 84. The receiver now asks again. Raising the groups from 10 nodes moved 2.04 times the ideal bytes when a small node joined 12.

**Stalls of reads** of 1.4 to 3.6 s had been reported for 97b0e16. Four runs of that code and its successor on 8 to 36 nodes showed at most 0.37 s, and the new code at most 0.14 s.
Their cause is still unknown, and nothing was changed for them.

## The probability of a loss

A loss needs three members of one coded group. With S such sets, a failure rate λ of 0.1 per node and year, and a rebuild time T, independent failures give
3 S λ³ T² losses a year. The times are extrapolated for 30 TB, and ignore that a second failure raises the priority.

| Nodes | Groups per node | S | T | Losses per year | Share of fatal sets of three |
|---|---|---|---|---|---|
| 36 | 6 | 685 | 42 h | 5e-5 | 9.6% |
| 36 | 24 | 2,370 | 8 h | 6e-6 | 33% |
| 277 | 6 | 5,536 | 42 h | 4e-4 | 0.16% |
| 277 | 24 | 22,090 | 2 h | 3e-6 | 0.63% |
| 1,000 | 6 | 20,000 | 42 h | 1e-3 | 0.012% |
| 1,000 | 24 | 80,000 | 2 h | 1e-5 | 0.048% |

The last column applies when one event destroys three nodes in different failure domains. It is then up to four times as likely to lose data, and loses a quarter as much.
With 277 nodes, the new layout is the worse one if that happens more often than every 12 years.

## A wiped node

Its successor takes all of its slots, so the data is copied once (78 MB for 77, where 97b0e16 wrote 204 for 99), but at one node's rate: 40 to 70 hours for 30 TB with one shard missing. Rebuilding on the whole cluster first would end
that risk 5 to 20 times sooner, and copy twice. An operator gets that with `node remove --lost` before the restart. A node that returns after the replacement timeout is copied twice in any case.
