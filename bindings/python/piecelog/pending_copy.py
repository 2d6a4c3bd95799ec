"""A copy of one version, with the interface that `fs.transaction` expects of a file."""

from contextlib import suppress
from dataclasses import dataclass

from fsspec.spec import AbstractFileSystem

import piecelog
from piecelog.sparse import write_chunks


@dataclass
class PendingCopy:
    """Owns `snapshot`, which keeps the source version until `commit` or `discard`."""

    fs: AbstractFileSystem
    snapshot: piecelog.Snapshot
    target: str

    def commit(self) -> None:
        with self.snapshot as snapshot:
            # A source that was removed meanwhile cannot be cloned, but its snapshot is readable.
            with suppress(FileExistsError, FileNotFoundError):
                snapshot.file.clone(self.target, snapshot.version)
                return
            with self.fs.open(self.target, "wb", autocommit=True) as writer:
                write_chunks(writer, snapshot.scan(), snapshot.size, is_sparse=True)

    def discard(self) -> None:
        self.snapshot.close()
