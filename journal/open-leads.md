# Leads without a reproduction on the current code

Independent tests reported these, but had no time to show that they break a promise.

- At `RLIMIT_NPROC`, log writes fail with `ECANCELED`, since io_uring now needs a kernel thread for each. That happened in 6 of 7 runs. Retries hid it, but a log fails after 20 errors in a row.
- One piece whose read times out fails a node's whole fetch. `close`, `statx` and `sendfile` still run on runtime threads.
- A node with a full store of format version 1 once stayed unready for 90 s after its upgrade.
- A repeated `node recover` may not lower the barriers of renamed directories.
- `fsck` may skip the pinned versions of removed files. Compaction tasks on lost pieces may starve other files.
- `status` is healthy while storage nodes are cut off only from each other.
- `token revoke unknown-ID` succeeds for a mistyped ID, and `wait PATH@N` for a number that a recovery skipped.
- `piecelog ls` may show a version and size that a file got after a concurrent rename, since it does not look the listed paths up again.

No record covers the timings of relays, slow networks, real bad sectors, or the units under a real systemd.
