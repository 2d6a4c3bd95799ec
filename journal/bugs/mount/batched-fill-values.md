# Fill values overwrite other machines' data with `--batch-writes`

**Found by** an independent test of the mount. Fixed for numeric fill values, and otherwise open.

**Symptom.** With parallel HDF5 on two mounts, all values of rank 1 were the fill value after a successful close, in 9 of 10 runs. PnetCDF with `NC_FILL` did the same.

**Cause.** The library writes the fill values and passes a barrier without a sync. That batch commits last.

**No general fix.** The mount cannot see a barrier. If A and B each accept a write to the same bytes without a message, and B commits first, every process sees the same
events whichever write came first. Only clocks could tell, and a barrier takes less time than their error.

| Option | Result |
|---|---|
| Fail a batch whose bytes another machine has committed since it began | Not built. Every halo would fail, with the rest of its batch |
| The same, only if the bytes differ | Not built. If the fill commits first, which gives the right file today, the batch with the data fails. So do halos with older values |
| Drop the conflicting bytes of the later commit | Not built. It loses the data whenever the fill commits first |
| Commit each repetitive write at once | Not built. It splits the step of a single writer that has a constant field, so readers see half of it |
| Take a range lease before each write | Not built. Interleaved ranks would need a round trip for each write, as without the option |
| **Commit a repetitive `pwrite` at once if its process has loaded `libmpi`** | Chosen. Each rank has its own batch, so its steps are several versions in any case. The original script lost nothing in 10 runs |

**Remains.** Fill values whose size does not divide 8, fills of under 16 bytes or among more other data, a static MPI, and a program's own unsynchronized overwrites. The manual advises against the option for those.

**Test.** `test_batched_fill_values_keep_the_data_of_other_ranks`. Its case with 12 bytes is expected to fail.

**Cost.** An MPI process's `pwrite` of a mostly constant field commits its batch, and takes as long as without the option. Its other `pwrite` calls are scanned once. Neither was timed.
