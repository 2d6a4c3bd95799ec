# A reload adopted an empty token or seed list

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** A working client, or its forked child, failed after its configuration file got `token = ""` or `seeds = []`.

**Cause.** The reload checked only the syntax, the cluster ID and the certificates.

**Fix.** It also refuses both empty values. A wrong token that is not empty is still adopted, until the file is corrected.

**Test.** `test_reload_ignores_an_empty_token_or_seed_list`.
