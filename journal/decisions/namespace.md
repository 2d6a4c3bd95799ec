# The namespace

## When a new path becomes visible

Creating a file spans the root group and a log group.

| Option | Log entries before the reply | Consequence |
|---|---|---|
| Link the path first, then create the history | 2 | Every lookup and listing must wait for pending histories, and a failed clone must take back a path that others have seen |
| **Create the history first, then link the path** | 3 | Lookups never wait, and a failed clone is invisible. The path must be checked twice |

Creation is not on the data path, so the second was chosen. With it, 12,000 workers that create one
path at once could each allocate a history. A request therefore waits while another creation of its
path is pending.

Answering `exist_ok` from a read, without a log entry, was rejected: an earlier attempt of the same
request could still apply later, and recreate a file that has been removed in between.

## File IDs

Log groups keep tombstones as ranges of IDs. With one global counter and 8 groups, each group would
see every eighth ID, and no two tombstones would merge. Each group has its own counter instead.

## Tokens

A table of token hashes would make a node ask the root about every unknown token. Strangers could
then load the root, and a wrong token would get no clear answer while the root is down. Signed tokens
need no lookup, and only revocations travel in the cluster map. The cost is that the node token,
which signs them, cannot change without invalidating all of them.

## Preconditions

The mount compared a directory's ID in the permission check, and then named the operation by path. With 24
threads in a mount that was stopped while another client replaced their directory, `unlink` and `rmdir`
removed entries of the new directory, `mkdir` added some, and `fchmod` changed its files.

| Option | Consequence |
|---|---|
| The leader checks under a lock, and logs the old command | No new format. Not exact: another leader may link a new file, in a later command |
| Name entries by `(directory ID, name)` | Calls in a renamed directory would succeed. It needs an index from IDs to parents, and a second form of every change. The mount would still have to validate the kernel's cached paths |
| **Preconditions on the existing requests** | Chosen. One check serves changes and each page of a listing |

Lookups had a precondition at first. A `mkdir` by absolute path then failed with `ESTALE` after a single
replacement, because the kernel does not repeat that call if the lookup of its last component fails. A lookup
now names `(directory ID, name)`, which is the key of the tree and needs no index.

The intent of a creation keeps its preconditions, because the path is linked later. A retry must find that
intent before it checks them: otherwise it reports `Conflict`, the directory moves back, and the file
appears after all. The mode is part of the creation, so no second change can reach another entry.

`RecordServedVersion` counts a host that is down as upgraded, so an old binary may return to a log that it
cannot decode. Preconditions use a replicated feature level instead, like the log groups.
