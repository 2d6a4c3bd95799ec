# Copying trees between stores, directories and S3

The store had no backup that kept tags: `get` and `put` move one version of one file, in full. `piecelog sync` had to copy only
changed ranges, resume, verify, and show a reader of the target no torn file and no incomplete tag.

## The S3 library

| Option | New crates on Linux | Features that it changes | Result |
|---|---|---|---|
| `object_store` with reqwest and ring | About 40, with h2 and ICU | `syn`, `tokio`, `futures-util`, `crc-fast`, `hyper`, `rustls` | Rejected. Without a key, it also falls back to the instance metadata service |
| `rusty-s3` with ureq | 23 | `rustls`, `typenum`, `axum`, `hyper-util` | Chosen. It only signs URLs, so it contacts nothing by itself. The retry loop is ours |

Both enable TLS 1.2 in rustls, which "safe default versions" would have offered on every node. Nodes and the gateway now name TLS 1.3.
`Cargo.lock` holds `idna_adapter` at 1.0, which needs no ICU; an endpoint's host name must then be ASCII.

## The archive

These options were compared on paper only.

| Option | A change of 4 KiB writes | Drawback |
|---|---|---|
| One object per version | The whole file | 100 steps of a 200 GB file take 20 TB |
| Content-addressed blocks of 4 MiB | 4 MiB | Scattered writes touch every block. A collection races with a writer that finds an object present |
| Changed ranges packed across the file | 4 KiB | A read of one block can need an object of every earlier version |
| Layers per block (chosen) | 4 KiB | A block is rewritten after 8 layers or 8 MiB, which bounds a read |

No object name is reused, and the manifest is replaced conditionally. That makes the collection safe without a lock: `archive/collection.rs` has the argument.

A local target has ordinary files, because people open them, and an archive for the tagged versions. A version that is both latest
and tagged is therefore written twice. Hard links between the two would let an edit of the file corrupt the backup.

## State at a target store

A state file in the tree would appear in listings and directory tags, and one outside it needs access to other paths. An extended attribute
follows its inode through renames, and exists before the inode has its path. It limits an inode to about 6,000 tags.

A lock would keep a restarted process waiting for the lease of the killed one, 60 s. Instead each pass renames an incomplete file to a name of
its own and fences it. A commit to a visible file must create exactly the next version. That was
[not enough for overlapping passes](../bugs/sync/overlapping-passes.md).

A directory tag can record only the live tree, so the target passes through the state of each missing tag. A request that builds a tree
from given versions would remove the two costs: the live files step back for a late tag, and removed files go even without `--delete`.

## Mistakes

- Replaying the tags of nested directories in the order of their versions failed once a child had been renamed: the parent's older tag
  lacked the new path. A replay now renames tagged directories first.
- A listing can miss a file that moves between two directories, and `--delete` then removed its copy. A scan now reads the events
  since its start, and lists again.
- `rustix::fs::flistxattr` returns 0 for an empty buffer, unlike the system call, so the first version copied no extended attribute.
- Two SeaweedFS servers on different loopback addresses joined each other, because they share Unix sockets that are named after their ports.

## Speed

`scripts/measure_sync` with one file of 1.5 GiB, on 32 idle cores with all data in tmpfs. The rates of three runs are in MB/s.
The target was 80% of `put` and `get`, which the default settings miss.

| Command | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `put` | 536 | 1,048 | 1,040 |
| Directory to store | 466 | 625 | 765 |
| The same with `--no-verify` | 466 | 878 | 1,010 |
| `get` | 363 | 2,003 | 2,145 |
| Store to directory | 968 | 1,199 | 1,555 |
| The same if the version is tagged | 240 | 269 | 889 |
| Store to store | 528 | 733 | 702 |

10,000 files of 4 KiB took 3.2 to 3.8 s. With `--follow`, a directory tag after a write of 16 MiB reached the second cluster in 0.4 to 0.5 s,
and in 1.6 to 2.7 s if the directory had 10,000 files.
