# A copy in `fs.transaction` wrote all data, including holes

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** Copying a sparse file of 200 MiB stored its zeros.

**Cause.** A transaction cannot undo a clone, so the copy used a writer.

**Fix.** The copy pins its source, and clones it when the transaction commits. A copy onto an existing file still writes all data,
now during that commit.

**Test.** `test_copy_in_a_transaction_*`.
