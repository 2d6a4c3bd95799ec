# Leads without a reproduction on the current code

Independent tests reported these, but had no time to show that they break a promise.

- `close`, `statx` and `sendfile` still run on runtime threads.
- Not reproduced: a commit that stalls inside its leader for a lease timeout may outlive its lock (`mount-locks/mount-expired-writer-damages-journal.md`). No test stalls a leader between the renewal and the proposal.
- Not reproduced: `status` counts freed chunks beyond 2^25 rows of a log group (`monitoring/status-counts-freed-chunks.md`). No test has that many.
- Not reproduced: a former member of b3dce38 deletes its shard of an undecodable piece (`storage/slot-change-overwrites-shard.md`). A simulated cluster cannot run that release.
- `status` says `healthy` while a removal waits for an unreadable piece.
- By the code, the check of a removal counts the parts on a disk that has failed at run time until its node marks one piece as corrupt. A node without another working disk does so only when a read fails.
- A holder that is up but silent costs the check of a removal 3 s for each page of pieces.

No record covers the timings of relays, slow networks, real bad sectors, or the units under a real systemd.

Seen once, and not examined:

- A process could not lock an uncontended file for a lease timeout after its lock had failed in an outage. A late grant is the likely cause.
- A running node did not create its deleted `snapshots` directory again within 8 s. `fsck` reported it.
- `fsck` stays clean if `identity` belongs to another node.
- A node aborts if it can start exactly three threads.
- `settings --retention 10y` is refused as above 10 years. A cluster that is formed again from the same files accepts revoked tokens.
- By the code, the release of a `flock` commits no batch of a process that only inherited the descriptor.
- gfortran 12 passes wrong elements for a section of a `character(:), allocatable` array, also to `print`.
- `F_OFD_GETLK` with `F_UNLCK` misses the caller's own lock.
- After a recovery and a full restart, space stayed allocated 20 s after `rm`. Three runs with longer waits were clean.
- By the code, `status` and `pin ls` label live files as removed if no root replica answers within 2 s, and a recovery from a survivor that missed
  a change of `cluster.token` may undo later revocations.
- By the code, a backup `NAME.~N~` gets no minimum version for stale reads, and a creation that is pending on a log group without a majority blocks
  later creations of that path.
- Open MPI prints a failed read of the mount, but returns success with the count 0. `rsync` once ran 30 s into an outage with a timeout of 2 s.
- A read during the stop of a mount can get `EIO`, which SQLite would report as corruption. A failed clone is not recorded for later stale opens.
- A mount in a child PID namespace gave `EPERM` for `open`. Parts that `fsck` calls incomplete appear to count as valid in the check of a removal.
