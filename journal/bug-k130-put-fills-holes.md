# K130: `put` stored holes as data

**Found by** an independent test of backups.

**Symptom.** A sparse backup did not fit into the cluster that had held it.

**Cause.** `put` uploaded every byte.

**Fix.** It omits 4 KiB blocks of zeros, also from a pipe, and skips a file's long holes with `SEEK_DATA`. A version has a limited number of ranges, so after 32,768 holes inside 4 MiB chunks, it omits only the zeros at the ends of a chunk.

**Tests.** `put_stores_no_holes`.

**Cost.** One comparison per block, which ends at the first byte that is not zero. It was not measured.
