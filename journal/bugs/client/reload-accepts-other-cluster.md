# SIGHUP adopted another cluster's file, or half of an invalid one

**Found by** an independent test of the operator's tools.

**Symptom.** Nodes that reloaded the files of another cluster served its certificates, so no client could connect. With a damaged
`ca_certificate`, they logged that they kept their configuration, but served the new certificate.

**Cause.** The reload never passed the file's `cluster_id` to the check that clients use, and it replaced the certificate before it parsed the CAs.

**Fix.** It passes the ID, and replaces the certificate last. If that fails, it restores the seeds and the CAs.

**Test.** `a_refused_reload_changes_nothing`.

**Not changed.** A gateway keeps a valid new certificate if its client configuration is invalid, because the two are independent.

**Cost.** None.
