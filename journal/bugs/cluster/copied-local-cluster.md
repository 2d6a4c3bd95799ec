# K76: `cluster up --dir COPY` ran on the original's data

**Found by** an independent test of the operator's tools.

**Symptom.** `rm` through the copy removed the original's file.

**Cause.** `cluster.json` and the nodes' files hold absolute paths.

**Fix.** `cluster up` and `cluster down` refuse a directory whose nodes' files lie elsewhere. Rewriting the paths was rejected: the copy would still share the original's addresses, credentials and identities.

**Tests.** `a_copied_cluster_directory_is_refused`.

**Cost.** None.
