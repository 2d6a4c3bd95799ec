# K128: one writer kept the scrubber from other data

**Found by** an independent test of the storage nodes.

**Symptom.** A corrupt piece was not found in 240 s. It is now found after 53 s.

**Cause.** A pass had no end while one lease added pieces faster than they were read.

**Fix.** A pass records the highest sequence of each lease at its start.

**Test.** `the_scrubber_reaches_old_data_beside_a_writer_that_is_faster`.

**Cost.** A piece that arrives during a pass waits for the next one. A pass keeps one number for each lease.
