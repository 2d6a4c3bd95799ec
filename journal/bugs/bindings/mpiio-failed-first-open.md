# A refused open aborted Open MPI, and the first open timed out

**Found by** an independent test of the connectors.

**Symptom.** With a wrong client file, all ranks aborted instead of getting an error. An outage of over 60 s during the first open failed it.

**Cause.** Open MPI refuses `MPI_FILE_NULL` in `MPI_File_call_errhandler`. The first connection had the default timeout.

**Fix.** The layer calls the handler of the new handle before it closes it. It repeats the connection, and prints the first timeout, if the client file has the ID of the mount's cluster. With another ID, it leaves the file to the library without connecting.

**Cost.** A client file with the right ID and only dead seeds makes the open wait until it is corrected.

**Tests.** `test_refused_open_returns_its_error`, `test_first_open_outlasts_the_default_timeout`.
