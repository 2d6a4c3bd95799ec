# Stale reads are ordered by revisions

**Problem.** Answers about paths and tags carried no order. The client kept up to 16 MiB of what it had seen, with logical times and the intersection
of patterns, and the root group ordered renames against commits with barriers and with versions in entries. Each fix added a case, and
five stayed open ([an example](../bugs/client/stale-open-ignores-ancestors.md)).

## What a client has seen

| Option | Consequence |
|---|---|
| The applied Raft index of each group, for everything | The simplest rule. But a replica that is cut off lags by the last few of 20,000 commits a second, so a busy gateway could read no file of that group. A recovery also uses lost indexes again |
| A revision for each path and each file's tags | Exact, but the tables remain, and an error must say which part of a path it concerns |
| **The version of each file, and one revision for each group that counts only changes of names** | Reads of the latest version are as available as before. A replica that lacks any change of a name that the client has seen refuses its stale opens, or its reads at tags in that group |

The revision travels in the header of the response. In the body, every error and about ten response types would need it, and missing one was the cause of
several of the earlier bugs. The client's table has no lock, so a forked child can always read it.

Wrong guess: the table can belong to the process. Unpickled Python clients share their connections, so one client's revisions blocked another's reads.

## Renames against commits

A stale read by path takes the path from a root replica and the version from a log replica. A root replica that has missed a rename is in the same state
as if there had been none, so the evidence must be in the log group.

| Option | Consequence |
|---|---|
| Promise only what `open` and `read` do in POSIX | No code, but a read of a published path can return an unfinished or a reused file |
| Each commit carries the revision that its writer has seen | Covers only a writer that has seen the rename, and not one that learned of it through MPI |
| The root group records the index of each log group periodically | A file that was written in the last period, such as any hot file, could not be read without a majority |
| Log the rename in the log group, and give up after 1 s as before | Wrong after three faults |
| **Log the rename in the log groups of the moved files, and wait** | A rename needs those groups, as a removal always did |

The log group stores only the highest revision, so one request covers any number of renames, and the root group stores no log indexes or versions.
That also ends the repairs after `node recover`, of which one was [still wrong](../bugs/recovery/renamed-version-outlives-recovery.md): the leader just sends the revision again.

The rename of a directory is sent to all groups, but waits only for those with a file below it. New files avoid a group without a majority, so new
output can still be published during its outage.

**Cost.** A rename takes one root commit and one log commit in each group, instead of up to two root commits and two quorum checks for a file. This was not timed.
The version in an entry had a second effect: `stat` or a pin of a renamed, unchanged file skipped the lookup that confirms its path. Without it, calls on a path
that is replaced in every round trip never ended. The root leader therefore fetches that version after a rename, and keeps 65,536 of them as hints in its memory. A lost hint costs only the lookup.

### Announcements

Lookups showed a rename before the log group had it. If the root group could not reach that group, a client opened the new path and wrote, and a stale read of the old path returned that data.

| Option | Consequence |
|---|---|
| A lookup of the new path waits for the record | No further commit. But a listing, or the absence of the old name, also reveals the rename, and delaying those blocks a directory for the whole outage of one group |
| Record the next revision before the rename | Concurrent changes take that revision, and a refused rename leaves one that no replica reaches |
| **A first command announces the rename, and its revision is recorded** | One more root commit. The log group needs no new state, and a rename that cannot be recorded has no effect |

The rename no longer waits for the record of its own revision, which only makes stale reads of the new path possible. The removal of a file's last name is not announced, because no new path
leads to the file: until that removal is acknowledged, a stale read can return a write through a handle that was opened under the same path.

## `PATH@SELECTOR` without a majority

[An earlier attempt](../bugs/client/stale-read-with-selector-needs-majority.md) was undone, because a replica that has missed the creation of `/grid@1` reads `/grid`.
With revisions, that is the meaning of the path in a state that the client has not seen superseded, like any stale answer. The client asks the majority first, and only a majority can give an error.

## Listings

`ls --long` lists the directory a second time, by its ID, and asks again only for the files whose inode has changed. The [failed fix](../bugs/namespace/listing-shows-version-after-rename.md)
looked each path up, and so lost the files of a renamed directory.

## Forks

A process that forked while its threads made their first calls failed in 7 of 79 rounds of four children each. There were two causes. `parking_lot` queues all waiters
in one table of the process, whose entries a child inherits, so clients now use the locks of the standard library. The remaining 3 hangs in 1,560 children waited for a `PyOnceLock`
in the two that were inspected, and the binding no longer has one. `test_grandchild_that_is_forked_during_the_first_calls_of_its_parent_works` covers both.
