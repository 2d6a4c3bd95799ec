# A read-only `MPI_File_open` read an unpublished version, failed or crashed

**Found by** an independent test of the change that gives all ranks one version.

**Symptoms.** Beside a writer that renames a complete file over `grid`, an open failed or read an earlier version of the new file. A relative name failed with MPICH if the working directory had a colon, and crashed Open MPI if that directory had a long path.

**Cause.** The layer always gave the library the absolute name `.../grid@N`, and checked it only before the open. After a rename, it selects a version of another file.

**Fix.** The library opens the program's name, and rank 0 pins the version before and after that. Only if the two differ does the library open `grid@N` too. The layer checks that name again afterwards, and otherwise keeps the first handle. The name stays relative, gets the prefix `ufs:` for ROMIO if it has a colon, and is not used with Open MPI beyond 235 bytes.

`/proc/self/fd/N` would have identified the file, but the libraries create the file of the shared pointer beside the name.

**What remains.** The ranks keep the versions that they selected themselves if the file is replaced during the open, or if the name is too long for Open MPI. The checks miss a file that is written, replaced and renamed back during one open. If a file is both written and replaced during one open, the second open can fail on some ranks only, and Open MPI then hangs.

**Cost.** One more open on rank 0, and two more collective calls. A second collective open if the file changes meanwhile.

**Tests.** `test_read_only_open_ignores_earlier_versions_of_a_replacement`, `test_read_only_open_of_a_relative_name_shares_one_version`.
