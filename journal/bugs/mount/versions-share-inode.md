# All versions of a file had one `st_ino`

**Found by** an independent test of the mount. HDF5, netCDF, xarray, NCO and `tar` returned one version for another. SQLite counted its lock on
`NAME@TAG` as one on `NAME`, and lost another machine's transaction (K78).

**Cause.** `st_ino` was the file's ID, whatever the selector or the pin. HDF5 reads all opens with one number through the first descriptor.

**Fix.** A selected version has a 62-bit hash of the file and the version. Two opens of the plain name can also pin different versions:

| Option | Result |
|---|---|
| A number per version | Not built. `cp` refuses a source whose `stat` and `fstat` differ, so it would fail on any file that is being written |
| A number per open | Not built. `cp` would always fail |
| **The file's number, unless the process already has another version under it** | Chosen |

Descriptors that a process has inherited count after `fork`, since HDF5's table is inherited too, but not after `execve`, or `flock FILE cp FILE copy`
would fail. The start of the stack tells the two apart. Without address randomization it may not, and that `cp` then fails with an error.

SQLite keeps one lock state per number, and would release one connection's lock through another. Each number of a process is therefore a separate
holder. That ended the rule that a shared lock on `NAME@SELECTOR` downgrades the process's write lock, and its test now asserts the opposite.

**Cost.** The second open's `fstat` differs from `stat` of the path. A process that locks under two numbers can get `EAGAIN` or `EDEADLK` from its own lock.

**Tests.** The first four of `test_mount_identity.py`.
