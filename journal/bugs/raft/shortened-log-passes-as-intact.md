# A shortened or restored write-ahead log passed as intact

**Found by** an independent test of upgrades and restores, with two scripts on real processes.

**Symptom.** a and b acknowledged 20 appends while c was down. b's newest segment was then deleted or truncated, or its
`raft` directory restored. b and c resumed without a, and the appends were gone.

**Cause.** Replay notices a lost batch only through a later one. The only evidence of a rollback was in the generation
files, and nothing tied the log to them.

**Fix.** A watermark beside the generation files (crates/raft/README.md). A deleted or truncated segment and a copied
directory are detected however recent the lost batches are. Older content that is written into the same segment file is
detected once the watermark has passed it, after about 100 ms. That also covers corruption of the last batch.

**Rejected designs.** A batch number in the generation files lags by a second, which can be longer than the 20 appends
take, and changes their format. A watermark that is written before every acknowledgement would put two disk writes in
sequence into each commit.

**Tests.** The four tests named `..._is_detected` in `crates/raft/tests/cluster/damaged_files.rs`. Each fails without the
comparison at startup.

**Cost.** Up to ten writes of 4 KiB a second in the background, and one more write before the first batch of each segment,
or a batch that extends its file, is acknowledged. The effect on latency was not measured.
