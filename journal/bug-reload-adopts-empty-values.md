# A reload adopted an unusable token, seed list or certificate

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** A working client failed after its configuration file got an empty or truncated token. A forked child also failed with
`seeds = []` or a malformed CA certificate.

**Cause.** The reload did not check the token, and a child checked only the syntax and the cluster ID.

**Fix.** Empty values are refused. The periodic reload tries a new token on a separate connection, and keeps the old one if the cluster
rejects it. A child whose file is invalid or rejected uses the values with which its parent first connected.

**Not changed.** A wrong token is still adopted at SIGHUP, or if no node answers within 5 s, until the file is corrected.

**Test.** `test_client_and_forked_child_ignore_unusable_values`.
