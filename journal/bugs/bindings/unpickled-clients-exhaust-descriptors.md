# Unpickled clients exhausted a worker's file descriptors

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** dask tasks that each received a client and returned a snapshot failed under a limit of 1,024 descriptors.

**Cause.** Each unpickled client had its own threads and sockets, so that closing it would affect no other.

**Fix.** Each has its own leases and observations, on the threads and sockets of the client that unpickled files share.

**Test.** `test_unpickled_clients_share_file_descriptors`.

**Cost.** Unpickled clients share threads and connections, so a busy one can delay another. Not measured.
