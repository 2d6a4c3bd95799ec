# A bind mount onto a file vanishes, and writes reach the covered file

**Found by** an independent test of the mount's caches. After `mount --bind private STORE/namelist`, the first read returned the store's file, and the first write overwrote it.

**Cause.** Each lookup of a file returns a new node. Linux then invalidates the old entry, which detaches the mounts on it in every namespace.

**Fix.** A covered file keeps its node. Linux announces no mount, so a lookup by `mount`, `move_mount` or an `O_PATH` open marks its node. The next lookup of that name searches
the mount tables of all processes, and returns the same node if it is a mount point. The holder inherits the marks.

These options were rejected:

- Reusing each node that is not open: concurrent opens would share it, and a lookup would reset the size of an open file.
- Searching the tables at every lookup: that takes a read for each mount namespace.
- Refusing the mount: runc mounts on `/proc/self/fd/N`, which sends no request.
- Keeping the node only for callers that see the mount: `ls -l` on the host would still detach it from a container.

**Cost.** Each lookup of a file reads `/proc/TID/syscall`; that was not timed. In namespaces without the mount, the opens of a covered file share one node, with the limits of the source of a bind mount.

At first, the lookup after each `O_PATH` open, as in glibc's `lchmod`, read two links of every process. A mount on a descriptor lies in the namespace of its open, so one table now suffices.
All are still searched if neither the opener, the caller nor the mount is in that namespace.

**Open.** The mount still vanishes if its creator cannot be inspected, if another lookup falls between an `O_PATH` open and the end of its `mount`, or if the opener passes its descriptor of another namespace's mount to a process in that one.

**Tests.** `test_mount_covered_files.py`.
