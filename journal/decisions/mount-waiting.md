# The mount waits, and survives its process

**Problem.** After an outage of 135 s, Open MPI 4.1 and PnetCDF returned success for writes that had failed with `EIO` at the 60 s timeout.
They ignore the error, so no error number helps. A terminated or killed mount failed calls in the same way, and ended running reads with a short count.

## Waiting

| Option | Result |
|---|---|
| A longer timeout | Moves the fault |
| No timeout, and `EINTR` at each `FUSE_INTERRUPT` | Not built. The kernel sends it for any signal, even a profiler's timer, and a program that repeats an interrupted append would store it twice |
| No timeout, and finish the call of a killed process in the background | Not built. Hours later, it would overwrite the data of the restarted job |
| **No timeout, and drop the request once a fatal signal is pending** | Chosen, as on a hard NFS mount. The mount polls `/proc/TID/status`, because the kernel sends only one interrupt, and none for a wait on a page |

A close is the exception: it releases locks, so it continues without its caller. An exiting thread receives no signals, so it waits 5 s at most.

What the missing timeout exposed:

- An upload tried other storage groups after a quarter of its timeout, which became three months. It now does so after at most 15 s.
- A large write whose lease had ended failed, although it was certainly not applied. It now reads the caller's memory again.
- A dropped lock request left its lock held. A request that can be dropped needs drop guards.
- A read that failed in several requests took the mount's own `ptrace` stop for a debugger, and waited forever.

SIGTERM used to refuse changes, await running calls, and leave a huge size on each node. It then detached at once, and exited once no file was open, but a running
job created its next file on the local disk. It now stays attached until no file is open. Waiting for
the end of the file system instead would let a shell's working directory, or a copy in another mount namespace, keep the process forever.

## After SIGKILL

A process that keeps `/dev/fuse` open keeps calls blocked, and `FUSE_NOTIFY_RESEND` (Linux 6.9) repeats the unanswered requests.

| Option | Result |
|---|---|
| The holder fails each call cleanly | Open MPI ignores that too |
| The holder keeps calls blocked until their processes are killed | No wrong result, but every job of the machine ends |
| The started process supervises a child that serves | Changes which process users and tools signal |
| **The holder executes the mount again, from a log in a memory file** | Chosen. The log has the open files, the directories and the last write of each thread. Other nodes need none, because `ESTALE` makes the kernel look them up again |

The holder waits for a POSIX lock on that file. A pipe would not do: a helper thread that waits for the dead mount keeps its copy open.
fuser begins every session with a handshake, so the successor gives it a synthetic `FUSE_INIT` on a socket, and then replaces the descriptor.

| Option for a resent write | Result |
|---|---|
| Repeat it | Duplicates an append, and can undo a later write |
| Compare the content | Cannot find an append, and the first commit may still be in transit |
| Fail with `EIO` | Right, but ignored by Open MPI. Kept for the other changes |
| **Save the lease and the sequence first; end that lease, and ask for the stored result** | Chosen. It costs two small writes to the memory file for each call |

A thread of the killed mount closes its duplicate of a caller's descriptor before it detaches, and that close waits for the successor. The successor first took
it for a debugger, and shortened a stored append.

| Option for locks | Result |
|---|---|
| Lose them, and fence their user | The first design. It failed the output of unrelated jobs |
| End the old lease, and reclaim the expired locks | Not built. A waiting request is granted in between, which revokes them |
| Continue the old lease | Not built. The outcome of a resent write is known only once that lease has ended |
| Move the locks owner by owner | Not built. A waiting request of the old lease could be granted later, and its expired lock would pass for a reclaim |
| **One command moves all held locks and ends the lease** | Chosen. Each holder saves its leases before it uses them, so a crash of the successor loses nothing either |

Not solved:

- A read fails with `EPERM` if its fanotify event was being delivered. Allowing such events after updating the sizes does not suffice, because the kernel
  itself denies an event whose listener is killed while it opens the file.
- The unit relies on `ExitType=cgroup`. It is tested with `systemd-analyze` and a mock of the protocol, not with a running systemd.

## Removed options and paths

`--batch-writes` could overwrite later data of other machines, and its detectors of fill values let data decide durability.

The mount no longer stops a debugger to set an append's position; such an append is refused.

An unknown caller's `RWF_APPEND` has the same request as a write at the cached size, so that write is stored only if the size is current. Refusing only writes
over existing data would let an append land in a hole that another rank later fills. Without fanotify, nothing precedes a splice from cached pages, so such
a mount caches no page of the latest version.
