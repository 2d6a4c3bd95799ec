# An inode table, and a feed of changes

**Problem.** An inode was stored in its directory entry, and every change named a path. The mount could not find a file that another machine had
renamed, and could not tell a moved directory from a removed one. Three jobs scanned all inodes, one of them once per lease timeout. Six methods
looked up a path, three listed a directory and three changed it.

## Inode IDs

| Option | Consequence |
|---|---|
| Keep the counter for all inodes | Holds, intents, backups and `FindPaths` name files by file ID, so they need a second index with an entry for each file |
| **A file's inode has its file ID** | No index, and the files of one log group are one range of the table. The conversion renumbers files, which no client had seen |

Files still consume a number of the counter. Old commands name directories by ID in their preconditions, so a replay must allocate as before.

Link counts do not replace holds or backups. A hold expires and names its holder, and a backup waits for a log group, so a count would be a third
copy of the same fact. A held file now keeps its inode, which makes `fchmod` and `fstat` of a removed file ordinary requests.

An inode records one entry. A second map has the further entries of hard links, and a third the targets of symbolic links and the extended attributes, so that ordinary files pay for neither.

Clients follow only relative links. `ln -s $PWD/x` on a mount stores `/mnt/store/x`: taken as a path of the store, that is a missing file or, worse, another one.
ACLs are inherited in the state machine and not in the mount, so that the files of all clients get them in the same commit.

## Addresses

One type serves paths, inodes and names in a directory: an inode ID with a relative path, as in `openat`. The mount therefore stores no paths.
[An earlier entry](namespace.md#preconditions) rejected this, because calls in a renamed directory would succeed. That is what POSIX does, and the mount
revalidates every name anyway. One case remains: the kernel resolves `..` from its cache, so a directory that has moved to another parent gives `ESTALE`.

A removed directory answers `getattr` with its last attributes and no links. `ENOENT` would make `stat` report a directory as absent that a rename
has just replaced.

## The feed

| Option | Consequence |
|---|---|
| Events in the memory of each replica | A restart from a snapshot makes every reader list the whole namespace again |
| **The last 65,536 events in the replicated state** | A reader continues across failovers and restarts. Each snapshot also stores them |

The revision is not the Raft index. A recovery uses lost indexes again, and heartbeats and holds would advance it without a change.

## Old logs

Replicas convert their snapshots at different indexes, so a converted snapshot must equal the replay of its log. Whatever format 3 did not store
is therefore not computed below feature level 4 either: revisions, events, the inodes of removed files, and the content of results.

## Measurements

10 million files with names of 16 bytes, 1,000 to a directory, in a test process with glibc's allocator:

| | |
|---|---|
| Memory | 331 B per file, of which the inode's record has 128 B and its `Arc` 16 B |
| Snapshot | 178 B per file, most of it field names |

That record repeated the file ID twice, and its options had 16 B each. One of 104 B without them takes 298 B for each further file, between 0.1 and 2 million. The memory of format 3 was not measured.
A listing of those 2 million files for `fsck` takes 2 s in a test build, in 11 pages that together scan the table once.
The rename of a directory to a longer path still walks its subtree inside `apply`, to check the limit of path lengths.
