# `MPI_File_sync` and `MPI_File_close` succeeded after a failed write

**Found by** an independent test of the connectors.

**Symptom.** A checkpoint that exceeded a quota was empty, but its close succeeded.

**Cause.** The library's descriptor had never written, and the layer recorded no failure.

**Fix.** The rank's next sync, the end of a split call, and the close of every rank return the error.

**Cost.** None: a reduction replaces the barrier of the close.

**Tests.** `test_sync_and_close_report_a_failed_write`.
