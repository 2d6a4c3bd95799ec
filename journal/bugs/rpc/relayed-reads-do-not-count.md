# K47: relayed reads did not count toward compaction

**Found by** a review of the detours. A later review found that only the manual had been changed.

**Symptom.** A block that a client read through a detour stayed fragmented, however often it was read.

**Cause.** The leader ignores the reads of compaction workers, and recognized them by the role of the connection, which a relay has too.

**Fix.** A worker marks its reads with a value of `consistency`, a field that reads of a version number ignore. A new method would
have needed a format version.

**Test.** `relayed_reads_count_toward_compaction`.

**Cost.** During a rolling upgrade, the reads of old workers count like those of clients.
