# A manifest of over 2 GiB destroys its archive

Found by an independent test of backups.

**Symptom.** The pass replaced the manifest with one that no run could read.

**Cause.** Only reads checked the limit.

**Fix.** The encoding fails at the limit, so the earlier backup stays. Larger trees need several archives; splitting the manifest would be a new format.

**Test.** `manifest_beyond_the_read_limit_is_not_encoded`.
