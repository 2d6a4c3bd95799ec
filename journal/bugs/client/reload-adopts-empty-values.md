# A reload adopted an unusable token, seed list or certificate

**Found by.** An independent test of the fixes to the clients, before their release.

**Symptom.** A working client failed after its configuration file got an empty or truncated token. A forked child also failed with
`seeds = []` or a malformed CA certificate.

**Cause.** The reload did not check the token, and a child checked only the syntax and the cluster ID.

**Fix.** Empty values are refused. The periodic reload tries a new token on a separate connection, and keeps the old one if the cluster
rejects it. A child whose file is invalid or rejected uses the values with which its parent first connected.

**During an outage,** a wrong token was still adopted for good, even one that the cluster had rejected. A later test of the connectors
showed that. The reload now remembers a rejection. It keeps testing a token that it adopted without an answer, or at SIGHUP, and returns to the last
valid one if it is rejected. Adopting only verified tokens would never update a client whose seeds are all outdated.

**Test.** `test_client_and_forked_child_ignore_unusable_values` and `test_wrong_token_from_an_outage_is_reverted`.

**Cost.** One more connection to test each new token.
