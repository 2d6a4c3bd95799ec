# Directory tags

## Problem

A step of a forecast, a Zarr store and a set of restart tiles are directories. With a tag on each of eight files, 55 of 82 reads through
`NAME@step-*` mixed steps. A tag of a tree must reflect all acknowledged writes, appear whole or not at all, leak nothing, and take under 1 s for
10,000 files without delaying a writer by more than 10 ms. The files lie in many log groups, and no clock or transaction spans those.

## Design

The root leader copies the persistent directory tree in constant time, has each log group hold the latest versions in commands of 256 files, logs the
entries, and publishes the tag with one command. The entries are those of one instant. The versions are from that instant or later in the call.

| Question | Option | Verdict |
|---|---|---|
| Versions of one instant | Pause all log groups at a barrier | Rejected without a measurement: one slow group stalls all writers. A collective tag gives a complete step without it |
| A file is replaced before its hold | Copy the tree again, until no file has changed | Never ends for a writer that renames all the time. Mixing names of two copies can lose a renamed file, or show a half-written one under its final name |
| | Block renames in the tree | Delays such writers by the whole call |
| | **The leader holds the file just before it deletes it** | One more log command for that removal, and no replicated state, because a new leader begins a new draft |
| Entries in the root | Keep the persistent copy | Free in memory, but a snapshot loses the sharing |
| | Rows with a range of tags | Smallest for sparse changes, but each removal of a tag needs a collection of rows |
| | **Compressed chunks of about 64 entries, cut by a hash of the key** | `apply` compares bytes, and a removal lowers reference counts. An unchanged tree adds 8 bytes per chunk. A lookup decodes one chunk |
| Release of the holds | An intent for each tag and group | Lost with the root's last commands in `node recover` |
| | **The leader repeats the set of all ended versions** | The same request serves removals, failures, failovers and both kinds of recovery, and is the tombstone against delayed holds |
| Collective tags | The barrier of a hidden file in a log group | The ranks would need a second agreement on the result |
| | **Ranks poll the root leader** | A rank that is silent for the lease timeout counts as dead |
| Removal of a tagged directory | Ends its tags, as for a file | `rm -r` would destroy what the tags protect |
| | **Refused**, like a directory with snapshots in CephFS | |

A log replica keeps one map entry for each file of each tag, shared or not. The limit of 16,777,216 entries bounds that.

`clone` and `restore` run in the client, with the existing operations on single entries. A server-side version would need
a second kind of draft that creates histories, and could still not restore files of several groups at one instant.

A clone builds a staging directory and renames it. A temporary file with a writer lock lies beside that directory, so the existing scan finds a dead client. The root
group removes the file first, and the rename has it as a precondition. With the lock file inside the directory, a paused client could have published a half-removed tree.
A restore could be a clone and an exchange, but every file would lose its history and its handles, and the directory its tags.

## Former tags

A path through a tag that has ended must not look absent. The first design kept the last 16,384 names by inode, and one set of ended versions for the whole cluster. It forgot
names, lost them with their directory, and took `job@2` for a tag of `job` once any tag with version 2 had ended.

| Option | Verdict |
|---|---|
| Every unresolved `NAME@SELECTOR` is an error | The mount could not create `user@host`, and a test for the next step would fail instead of answering no |
| A Bloom filter | Never forgets, but cannot follow a rename or match `step-*`, and its false positives hit any name |
| One pattern per directory after some names | `step-*` also covers the future steps |
| **Ranges of (path, selector), merged at a memory limit** | Exact up to 4 MiB. Then gaps within a series of numbers close first, so the next step stays absent. A rename copies the ranges below its source |

## Measurements

Commit 34224690, a release build without LTO, three nodes of `cluster up` on one idle machine with 32 cores. `cargo run --release --example directory_tag /run 10000 5`
adds and removes five tags of 10,000 files of 8 KiB, while one writer per log group writes 1 KiB to a file of the tree. The writes are timed for 500 ms from the start of each operation.
The cells are the ranges of three runs, in ms.

| Data on | Operation | Median duration | Writes, p99 | Writes, maximum |
|---|---|---|---|---|
| ext4 | None | | 2.4 to 2.5 | 3.9 to 4.4 |
| | Add | 55 to 67 | 5.1 to 5.6 | 9.2 to 10.1 |
| | Remove | 2.2 to 2.7 | 5.7 to 6.4 | 8.6 to 10.8 |
| tmpfs | None | | 3.1 to 5.7 | 7.3 to 78.8 |
| | Add | 53 to 65 | 4.7 to 5.3 | 8.5 to 14.4 |
| | Remove | 1.8 to 2.4 | 5.1 to 5.4 | 10.2 to 14.1 |

On ext4, the slowest write exceeds the median of 1.4 ms by 8.8 ms at most during an addition. On tmpfs it exceeds 10 ms in two of three runs, but so does one without any tag.
A smaller `MAX_HOLDS_PER_COMMAND` was not tried. A synthetic tree of 3,000 files with equal attributes takes 26 bytes per entry in the root group.

## Wrong guesses

- A hold that survives deletion seemed to be just a pin. But the deletion unseals all blocks, and sealing skipped deleted files, because pins are short.
  A tagged tree whose live files were removed kept its unsealed index. Such files are now sealed as they are, without rewrites.
- fsspec reports a missing tag as `FileNotFoundError`. For a file inside a directory tag, Zarr would then return fill values once the tag expires, so that error is not converted.
- fsspec's `glob` lists the parent of the first component with a `*`, and never found `DIRECTORY@step-*`. It now resolves the pattern first, which also gives all matches one step.
- The first test of a replacement during a tag used a large tree and busy writers, and passed without the hold before the deletion. A planted bug showed that.
  The test now delays the holds with the delegation of a silent writer.
- The first client parsed every path with an `@` as a possible directory tag, and so refused `NAME@1` for a name of 255 bytes.
