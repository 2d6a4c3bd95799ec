# Running clients never reloaded their configuration

**Found by.** An independent test of a CA rotation under a running mount.

**Symptom.** Clients and mounts failed after `rotate-ca` or a change of all seeds, and SIGHUP killed a mount.

**Cause.** The connection pool and the router copied the token, the CA certificates and the seeds when they were created.

**Fix.** The pool holds them in one replaceable value. A client reads its file every 5 s, and a mount or gateway also at SIGHUP. An
invalid file, or one of another cluster, changes nothing. A new token closes the open connections, which carry the old one.

**Cost.** One read of the configuration file per client every 5 s. A Rust program must set `ClientOptions::config_path`.

**Test.** `test_config_reload.py`, `test_mount_config_reload.py` and `test_gateway_config_reload.py`.
