# The individual file pointer misplaced writes

**Found by** an independent test of the connectors.

**Symptom.** Threads that wrote through one handle overwrote each other. After a short read or a failed write, the next write had another offset than with the library. Under Open MPI, a write of a partial element failed without a message.

**Cause.** The pointer had no mutex, counted elements, and advanced by the transferred bytes.

**Fix.** It counts bytes, and a mutex covers each use. It advances by the requested count, except that under MPICH a contiguous blocking read stops at the end of the file, as in ROMIO. The standard's rule alone would have broken MPICH programs that read to the end and then append.

**Cost.** Transfers at the individual pointer of one handle run one at a time.

**Tests.** `test_threads_share_the_individual_file_pointer`, `test_open_mpi_writes_a_partial_element`, `test_random_program_has_the_results_of_the_library`. The last compares random programs with and without the layer. It avoids three faults of the libraries: ROMIO fills holes with arbitrary bytes, and in Open MPI 4.1.4 a nonblocking read at the end of the file never completes, and the call after a preallocation can fail.
