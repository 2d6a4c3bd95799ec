# Four small failures of `sync` and `get`

Found by an independent test of backups and a test of the guides.

**Symptom.** (1) An interrupted copy of read-only files never resumed without root. (2) A 409 from S3 ended the pass. (3) Names that start with `.piecelog-sync-` were omitted. (4) `get PATH@TAG DIRECTORY/` kept the selector in the name.

**Cause.** (1) The staging file had its final mode. (2) It was taken for a 412. (3) The whole prefix was reserved. (4) Only `clone` removed it.

**Fix.** (1) The mode is reset first. (2) It is retried, as is a request that stalls for the timeout. (3) Only names with a hash are reserved. (4) Both commands use one function.

**Test.** `test_read_only_staging_file_is_resumed`, `test_conflict_response_is_retried`, `test_names_with_the_reserved_prefix_are_copied`, `get_omits_the_selector_from_the_local_name`.
