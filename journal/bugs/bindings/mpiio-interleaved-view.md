# Writes to a view whose file types interleave failed

**Found by** an independent test of the connectors.

**Symptom.** A write to a transposing view failed with "exceeds the maximum file size".

**Cause.** Two descending rows formed a run with a negative stride. A read also ended at its first row after the end of the file, although later rows can precede it.

**Fix.** A write divides such runs into rows, and a read continues after a short row.

**Cost.** None.

**Tests.** `test_copies_of_the_file_type_may_interleave`.
