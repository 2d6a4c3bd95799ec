# Reads during a conversion to copies deadlocked, exhausted memory, and waited for a paused node

**Found by** an independent test of sealing and drains, as three bugs.

**Causes.** While coded groups become replicated, a node decodes the pieces that clients fetch.

- The fetch held permits of the semaphore that the reads of the shards also took, on that node and on its peers. Once 256 MiB of fetches waited, none could end, even after the clients had gone.
- A fetch was charged for its fragment, but decoded the whole piece: 1,024 reads of 4 KiB took up to 1.1 GiB on a node with a limit of 256 MiB.
- The decoding waited 10 s for each of the first four holders.

**Fix.** Fetches, decoding and transfers have separate budgets, which a task takes only in that order. A holder that has not answered a decoding within 250 ms is asked last, and that time then doubles.
The same 1,024 reads peak at 129 MiB, and a read beside a paused node takes at most 1 s.

Letting clients decode until the conversion ends would avoid the work on the nodes, but released clients ask for copies.

**Cost.** Transfers between nodes have 128 MiB in flight instead of sharing 256 MiB with clients. A holder that is merely slow can be asked twice.

**Tests.** `concurrent_scans_during_a_conversion_all_end` and `a_paused_node_delays_no_read_for_long_during_a_conversion`. The charge for decoded pieces has no test of its own.
