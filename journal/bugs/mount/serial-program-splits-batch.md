# A serial program that links MPI publishes partial batches

**Found by** an independent test of the mount. Open. It is a regression of a47f792, which no release has.

**Symptom.** With `--batch-writes`, a serial program that was linked with parallel HDF5 wrote ten mostly constant datasets. Its file became 13 versions, of which 12 were unreadable.
With data that does not repeat, the zero padding of its metadata still gave 3 versions.

**Cause.** The [detection of fill values](batched-fill-values.md) takes every process that has loaded `libmpi` for one of several ranks.

**No fix yet.** The mount could also require a launcher's variable, such as `PMI_RANK` or `PMIX_RANK`, in the environment of the process. That was not built: under
any launcher that the list omits, fill values would again overwrite the data of other ranks, and there was no time to test launchers. Reverting the detection has the
same effect under all of them. Lost data is worse than an early commit, which every write has without the option.

**Test.** `test_batch_of_a_serial_program_that_links_mpi_is_one_version`, which is expected to fail.

**Cost.** This is a cost of the fix for fill values, which stays.
