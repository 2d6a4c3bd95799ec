# `rewinddir` showed no later change

**Found by** an independent test of the mount, which polled a directory through one descriptor.

**Cause.** `opendir` fetched the only listing.

**Fix.** Each read from offset 0 fetches one. The first attempt listed by path, and an existing test then failed: a directory that was renamed between
the open and the read gave `ESTALE`. `ListChildren` names it by ID. Before format version 3, that error remains possible.

**Test.** `test_rewound_directory_shows_later_changes`.

**Cost.** One listing for each rewind, which was not timed, and the new request `ListChildren`.
