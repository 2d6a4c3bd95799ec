# The trash

**Problem.** A removal deleted a tagged operational file for good. Only a rename kept tags, as the [backup](replaced-files.md) `NAME.~N~`, and the mount guessed from
thread IDs whether an unlink was half of a replacement. The options were compared by reasoning, and only the chosen ones were built.

## Who learns that a file has tags

| Option | Log entries for an untagged file | Consequence |
|---|---|---|
| Close the tags first, as backups did | 5 | Every unlink takes two more round trips |
| The root group keeps a flag for each file | 3 | Every first tag needs the root group, which is otherwise off the data path |
| **"Delete unless tagged" takes the place of the deletion** | 3, as before | Chosen. A rename over a file falls from 5 entries to 3, and the mount's unlink loses its query of the tags |

Backups had rejected the third option, because a held file could be tagged after its directory was gone. A record with the former path needs no directory, so the
question is simply asked when the last hold ends. The listing asks the log groups about the files that are still held.

## What a handle sees

If the file stayed usable, a surviving job would write into the trash, waiters would wait for ever, and every client and the checker would need a new case. The log
group therefore hides it, and it answers like a deleted file. A separate flag was preferred to reusing `is_deleted`: a forgotten test of that flag hides too little, whereas the other design would prune data.

That was wrong for a file that a rename replaces. Format 3 had kept it usable as a backup, and a download needs two round trips on one file: under constant replacement it
never ended, and the dashboard lost the row under the pointer. Such a file is now charged to no quota, but not hidden. Making it read-only was rejected, because an `open` for writing
on the mount that races with the rename would succeed and then fail each write. Only a file from a quota refuses writes, which would otherwise be free.

Hiding and restoring can be repeated, so the tag revision of backups does not order them. Each names the revision of the namespace, which only rises.

## Expiry

A deadline in wall time expires files early if one leader's clock is wrong. The leader instead logs the monotonic time that it has measured, at most once a minute
and when a deadline is due. A failover loses up to that minute, which only lengthens the retention.

## Removal of a tree

| Option | Consequence |
|---|---|
| Detach the directory, and free it later | Atomic, but inodes without a path break the name caches, stale reads and the checks of restricted tokens, and the permissions of inner directories go unchecked |
| **Steps of 256 ordinary removals** | Chosen. Not atomic, like `rm -r`, but every rule of a removal applies once and unchanged |

Each step waits for the intents of the last one. Intents run in the order of their file IDs, so a long queue of deletions would delay every creation.
