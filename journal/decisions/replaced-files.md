# Keeping the tags of a replaced file

`ncks -O t.nc t.nc`, `rsync` and editors rename a temporary file over the original, which deleted its history and
tags. The root group applies the rename, but only the file's log group knows whether it has tags, and a tag can
arrive at any moment. The options were compared by reasoning; only the last was built.

| Option | Log entries for an untagged target | Consequence |
|---|---|---|
| The client lists the tags first | 3, as before | Loses a tag that is added after the check |
| Block tags first, then rename | 5 | A rename that then fails must unblock them, also across failovers |
| Always link `NAME.~N~`, and remove it if it has no tags | 5 | Concurrent listings and copies see a name that vanishes, after every rename |
| Rename, then "delete unless tagged" in the log group | 3 | A file that a mount holds open cannot be deleted, so it could be tagged later, when its directory is gone |
| **Rename, then "refuse new tags unless tagged"** | 5 | Chosen. After that answer, the existing holds and deletion apply unchanged |

The price is two more entries, and that the acknowledgement of such a rename needs the replaced file's log group.

## A delayed request

The first design sent an unconditional "close if untagged". A former leader's copy of it could arrive after the user
had renamed the backup and removed its tag, and would leave an ordinary file that can never be tagged. The request
now names the tag revision, which only rises, so all copies have one outcome. The first attempt guesses revision 0,
which is right for every file that never had a tag and saves a query. "Closed" is the highest revision, so the
snapshots of log groups did not change.

## The end of the last tag

Tags also expire, inside the log group's state machine. Reporting that to the root would need a replicated outbox
in every log group. The root leader instead asks once a second, with one request per 1,024 backups.

## Waiting on a path

A replaced file now stays alive, so its log group cannot tell a waiter to move on, and it never could for a file or
directory that was renamed away. The waiter looks the path up every 500 ms beside its long poll, and once more before
it reports a version, so that it never reports a tag of the backup.
