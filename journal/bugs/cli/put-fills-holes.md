# K130: `put` stored holes as data

**Found by** an independent test of backups.

**Symptom.** A sparse backup did not fit into the cluster that had held it.

**Cause.** `put` uploaded every byte.

**Fix.** It omits 4 KiB blocks of zeros, also from a pipe, and skips a file's long holes with `SEEK_DATA`. A version has a limited number of runs, so beyond a count of holes, it omits only the zeros at the ends of each 4 MiB chunk.

**That count was first 32,768,** and a later independent test could not restore a backup of 40,000 strided rows. Equally spaced holes
now do not count, because they form one run, and a regular file may use all runs that its size does not need. That script passes.

**Still open.** A pipe may be as long as the largest version, which needs all but 32,768 runs for its pieces. A higher count would make such
an upload fail at its end, although b3dce38 accepts it. `irregular_holes_of_a_pipe_are_all_omitted` is expected to fail.

**Tests.** `put_stores_no_holes`, and those of `crates/client/src/holes.rs`.

**Cost.** One comparison per block, which ends at the first byte that is not zero. It was not measured. Each omitted irregular hole takes an index entry.
