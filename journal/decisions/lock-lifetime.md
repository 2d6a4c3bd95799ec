# One meaning for locks

**Problem.** With default settings, the holder of an expired `flock` on a lock file overwrote its successor's data, and
both jobs exited with 0. An HDF5 reader got half of a locked update. A shared `fcntl` lock moved versions that
other processes were reading, despite a read barrier, fanotify notifications and scans of `smaps`. Failed unlocks fenced
healthy processes. Each had been fixed case by case: only `fcntl` locks fenced, only their process, and not its appends.

No option below was timed. The choices follow from which failures each one excludes.

## Lifetime

A mount that waits through outages makes expiry common, and most expired locks are wanted by nobody.

| Option | Result |
|---|---|
| The leader does not end a lease that has locks | Not built. A dead mount would keep its pins and orphans for a day, and one conflict would end all its locks in that group |
| A lease for each lock holder | Not built. SQLite would open a lease for each transaction, and commits would no longer prove their lock by their own lease |
| **The locks of an ended lease stay as expired locks, which any conflicting request revokes and their owner can reclaim** | Chosen. The safety argument is unchanged: while a lease is active, its locks are held. It is the courtesy lock of NFSv4 |

An owner loses all its expired locks on a file together, so a reclaim answers with one bit. Owners are random numbers,
which makes a reclaim idempotent across any number of leases. A recovery discards expired locks, because a lost entry may have revoked them.

## Failed calls

The mount used to record which unlocks had an unknown outcome, and fenced their processes. `LockHolder` instead has the
ranges that the owner believes it holds, and the ranges in which the cluster may hold more. An unlock changes the first at once,
so it cannot fail, and a background task sends the difference. A shared request never covers the owner's exclusive bytes,
because its unknown outcome could have weakened them.

The first design invalidated all running requests of an owner at each unlock. Threads that lock different ranges would then
starve each other, so an unlock invalidates only those that overlap it.

## Fencing

The unit is the user ID, because the command of flock(1) is another process, and may be a daemon or lie outside the PID namespace.
Appends are fenced too: `echo result >> file` under a lock is as protected as any write. A job can therefore not log to the
mount that it has lost its lock. The mount's own confirmation before each change is gone, since the leader confirms the leases anyway.

That also failed the writes of a user's unrelated jobs, which Open MPI does not report. The unit is now the user ID within a job.

| Option | Result |
|---|---|
| The descendants or the session of the holder | A daemon leaves both |
| Refuse only files that another machine has changed since | The former holder can write between the successor's read and its write |
| Let unrelated changes wait for the unlock | An idle holder blocks them forever, and a daemon's write would follow the successor's |
| Kill the refused process, as Solaris does with `SIGLOST` | Loud, but it needs `CAP_KILL` and still ends the unrelated job |
| **The descendants, and all processes in or below the holder's control groups** | Chosen. A daemon keeps its control groups, and batch systems give each job its own. An unknown caller counts as related |

Two errors remain, and each rule that mends one worsens the other. Linux keeps no link from a daemon to the process that has started it, and `flock 9` in a script has
exited before its shell writes, so nothing narrower than the control group is safe. A task of `srun` descends from `slurmd`, mostly on another machine, whose mount knows nothing of the lock.

**Cost.** A user who writes several HDF5 files holds exclusive locks in several log groups, and the leader now confirms all of
them for each write. The leader could reuse a confirmation for a fraction of the lease timeout. That was not built.

## Pinned versions

| Option | Result |
|---|---|
| Move every pin of the process, for all who share it | Not built. A reader without a lock would mix versions |
| Never move a pin that has been read | Breaks SQLite's `mode=ro`, which reads the header before its first lock and keeps its descriptor |
| Open files with SQLite's signature at the latest version | Not built. `cp` of a database would span versions |
| Move a pin if its process has one thread | Not built. NumPy starts threads |
| **Never move a pin that has been read, except at a lock on SQLite's lock bytes** | Chosen. SQLite has no read in progress at that lock, so no barrier is needed |

The read barrier, the reader sets, the access notifications, the `smaps` scans and the detection of `libhdf5` by return address are deleted.
An older descriptor of the locking process would silently return old bytes under the lock, so its `getattr` fails while the lock is held.

## HDF5

A reader that took a real lock and released it after pinning could starve a writer, whose request is non-blocking. The reader
therefore sends one logged probe, which returns the latest version unless an exclusive `flock` is held. Comparing the version
before and after a query was rejected, because it never ends beside a writer that takes no lock.

A probe revokes an expired lock, like any request. Refusing the reader instead would protect a paused writer, but would keep
a restarted job from its input for a day after a machine has crashed.

An empty file has no signature, so a reader takes a real lock on it until it has found the file empty. The writer's request waits 2 s for that.
