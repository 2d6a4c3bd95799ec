# `MPI_File_preallocate` lost other ranks' data with `--batch-writes`

**Found by** an independent test of the mount, as a lead with Open MPI.

**Symptom.** With MPICH and two ranks on two mounts, the part of rank 1 was zero in 3 of 4 runs that extended the file. Open MPI 4.1.4 lost nothing in 12 runs with the option:
its `ftruncate` commits the batch. It doubles a file that already has the requested size, also without the option.

**Cause.** ROMIO's rank 0 seeks to the end, writes back what it reads and appends zeros, without a lock or `fsync`. Its batch committed at the close, after the writes of the others.

| Option | Result |
|---|---|
| Commit each batch on condition that its bytes are unchanged | Not built. Ranks with halos would fail |
| Commit after every write of zeros | Not built. It splits any step that has an empty field, and misses the data that is written back |
| **After a seek to the end, commit at once the writes that repeat the range of the last read or add only zeros** | Chosen. The first other write ends that, and a batch that has other writes is never split |

**Ranks of one mount.** A second independent test showed that this was incomplete: rank 0 read zeros where the batch of rank 1 had data, and its write then committed that batch and
overwrote it. A read now commits the mount's other batches that it overlaps, and a seek to the end those that extend the file. `NAME@` does neither, because it cannot write back, and
would split the steps that it follows. Such a seek costs a second status request if the file has another writable open. `test_writable_descriptor_observes_the_batches_that_it_could_overwrite`.

**Tests.** `test_batched_preallocation_keeps_the_data_of_other_ranks` and `test_zeros_stay_in_their_batch_unless_they_follow_a_seek_to_the_end`.

**Cost.** Each such write is a version of its own. Any other overlapping writes of two machines still take effect in the order of their commits, as the option says.
