# A cache of names under a lease

**Problem.** The mount sent two requests to the root group for each path component, three to a log group for each `stat`, and a root commit for each open.
`import numpy` took 8,500 requests every time. A `stat` or an open must still reflect every completed change, also on a mount that was paused or cut off, and no cache may delay a write.

## Where the cache is

| Option | Consequence |
|---|---|
| Validate a revision once per system call | Needs no clock. But FUSE does not tell where a call begins, and each missing name costs a request |
| The kernel caches, with a timeout and invalidations | No upcalls. But the timeout starts when the response is written, so a mount that is paused just before that outlives its lease. The invalidation of a name also waits for the lock of its directory, which a change holds while it waits for another mount |
| **The mount process caches, and the kernel's timeouts stay 0** | It reads the clock after the request has arrived, so a pause anywhere is safe. Two upcalls per path component remain |

READDIRPLUS is therefore not used: the kernel would discard its attributes at once. A listing fills the mount's cache instead.

Sizes and versions are never cached, because a writer would have to revoke them. One request per `stat` or open is the limit under that rule.

## When a change appears

| Option | Consequence |
|---|---|
| Every mount follows the feed, and each change waits for all | 800 acknowledgements per change, and any paused mount delays everything |
| Revoke before the change is proposed | The leader must predict which inodes a path will name, and backups and creations also change entries |
| Delay only the response of the change | Another client sees the change first, tells a process on a mount, and that finds the old state |
| **Apply, and delay every response that depends on a changed inode** | Linearizable. The feed drives it, so it covers every kind of change |

A notice normally ends an interest, so a mount that only watches a busy directory is told once per lookup. If only the author of a change is interested, it gets the new state
instead, and a directory that it fills stays cached. With a second interested cache that is wrong: the author would show the change while the other still denies it.

Wrong guess: a response can wait for the current expiry of a lease. If requests arrive and responses are lost, that never ends. Each notice has the expiry from before it.

The IDs of the caches are replicated, so a new leader waits only if there are any, and only until they have answered.

## Opens and creations

- **Holds.** A hold was a root commit for each open. While a cache exists, the deletion of a removed file waits for the notices, and a mount sends its holds before it acknowledges one.
  Readers can therefore defer theirs. Creators did too, and lost a file that was removed before the response, so the creating command now holds it. Keeping the holds of closed files instead would have left a commit for each first open: 100,000 when 800 machines start.
- **Pins.** A small file that is in memory is pinned only if it stays open for 100 ms.
- **Creations** took a root, a log and a root commit. Linking first would make every reader wait for missing histories. A series of creations now takes histories that were created
  just before. They expire after 1 s, because they carry their time and retention.
- **Page cache.** The kernel has one per inode, and a lookup does not tell whether a reader or a writer follows. Readers share fetched ranges in the mount process instead, so they save
  requests but not the kernel's memory. [Names with a fixed version](mount.md#one-page-cache-for-a-fixed-version) now share it.
- **Clones for `copy_file_range`** were not built. The target exists before the call, in any log group, and a clone needs the group of its source. Placing each new file beside the last
  one that its thread has read would put all output of a model into the group of its input.

## Measurements

Requests to the nodes per call on a file at depth 4, from their metrics, over 60 calls on three nodes. The second number counts the commits that the call waits for.

| Call | Before (f56c26ea) | After |
|---|---|---|
| `stat` | 12; 0 | 1; 0 |
| Open and close of an empty file | 16; 2 | 1; 0 |
| Create and close | 16; 4 | 4.2; 1 |
| `chmod` | 14; 1 | 3; 1 |
| `mkdir` | 11; 1 | 2.1; 1 |
| `unlink` | 17; 3 | 5.3; 2 |
| `rename` | 25; 2 | 5.1; 3, of which one is its [announcement](stale-read-revisions.md#announcements) |

Each change includes one request that acknowledges its notice. The cache removed the lookups. Two of the three requests of `stat` ended because a lookup no longer fetches the size.

`import numpy` takes 627 requests at first, and 260 again. Fifteen processes that import it together on a new mount send 96 requests to the root group: 37 fills, 15 holds,
and 44 polls in the 11 s that they took on an overloaded machine. They also send 3,795 requests for versions to the log groups.
In the simulator, 12,000 processes on 800 caches, of which each makes over 2,000 lookups, send 41,195 requests to the root group (`CACHE_MOUNT_COUNT=800`).

`cached_lookups_are_linearizable_under_faults` passed 40 seeds. It detects a cache that ignores its lease, a leader that forgets the caches, and an update that overtakes another cache.
It missed a fill that a notice overtakes, for which there is a unit test.
