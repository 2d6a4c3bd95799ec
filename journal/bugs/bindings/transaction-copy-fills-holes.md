# A copy in `fs.transaction` wrote all data, including holes

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** Copying a sparse file of 200 MiB stored its zeros.

**Cause.** A transaction cannot undo a clone, so the copy used a writer.

**Fix.** The copy pins its source, and clones it when the transaction commits. A copy onto an existing file writes its data
during that commit. A later test of the connectors showed that this still stored holes, as did a writer that had read its data back.
Both now omit the chunks of a scan that have only zeros.

**Test.** `test_copy_in_a_transaction_*` and `test_copy_onto_an_existing_file_keeps_large_holes`.

**That fix was incomplete.** A copy onto an existing file still stored every hole that shared a chunk with data, and `put` and `get` wrote all
zeros. `mv` and a copy to a new path move no data. The manual promised holes only for the CLI. All three now use the rule of `piecelog put`,
`HoleFinder`, which moved to the client crate. The tests are in `test_sparse_copies.py`. The cost is one comparison per 4 KiB, and one more
lookup for a directory in `get`; neither was measured. `put` still reads the zeros of a local hole.

**That made `get` into a mount 20 to 30 times slower** for alternating blocks of data and zeros, as an independent test of the fix found: each
range was a commit. `get` now keeps only holes of 1 MiB or more inside a chunk. The test is `test_small_holes_cause_no_further_local_writes`.
