"""The unpublished content of an fsspec writer."""

from __future__ import annotations

import posixpath
import uuid
from contextlib import suppress
from typing import TYPE_CHECKING, Literal

import piecelog
from piecelog._native import TEMPORARY_NAME_PREFIX
from piecelog.sparse import omit_zero_blocks

if TYPE_CHECKING:
    from typing_extensions import Buffer


class PendingVersion:
    """Data that streams to the cluster, and that `publish` makes one version of `path`.

    A transaction cannot be read or shrunk. The first `read` or `truncate` therefore *stages* the
    data: it commits it to a temporary file, which then also receives all later writes.
    """

    def __init__(self, client: piecelog.Client, path: str, mode: str) -> None:
        self._client = client
        self._path = path
        self._is_exclusive = mode == "xb"
        self._mode: Literal["append", "replace"] = "append" if mode == "ab" else "replace"
        self.temporary_file: piecelog.File | None = None
        # `None` for a new path, which must not exist before `publish`.
        self._target: piecelog.File | None = None
        try:
            file = self._target = client.open(path)
        except FileNotFoundError:
            # An error in `publish` would stop the commit of an fsspec transaction halfway.
            if _is_link(client, path):
                raise
            file = self.temporary_file = client.create(self._generate_temporary_path())
            file._set_writer_lock(True)
        if self._target and self._is_exclusive:
            raise piecelog.AlreadyExistsError(f"{path!r} already exists")
        self.start_offset = file.stat().size if self._target and mode == "ab" else 0
        """The file offset of byte 0 of the data, unless another writer appends first."""
        self._transaction = file.begin_transaction(self._mode)
        self._is_staged = False
        # Covers the offsets that `_transaction` has written.
        self._uncommitted_range = range(0)

    def write(self, offset: int, data: Buffer) -> None:
        self._transaction.write(offset, data)
        end = offset + memoryview(data).nbytes
        bounds = self._uncommitted_range or range(offset, end)
        self._uncommitted_range = range(min(bounds.start, offset), max(bounds.stop, end))

    def read(self, offset: int, length: int) -> bytes:
        """Return a range that lies within the data. It may end in a hole beyond the staged size."""
        file, bounds = self.temporary_file, self._uncommitted_range
        if file is None or (offset < bounds.stop and bounds.start < offset + length):
            file = self._stage_data()
        return file.read(offset, length).data.ljust(length, b"\0")

    def truncate(self, size: int) -> None:
        self._stage_data().truncate(size)

    def publish(self) -> int:
        """Commit the data, and return its version. `discard` must follow, even after an error."""
        version = self._transaction.commit()
        file, target = self.temporary_file, self._target
        if file is None:
            return version
        if target is None:
            try:
                return self._create_target(file)
            except FileExistsError:
                if self._is_exclusive:
                    raise
            # Another writer has created the path meanwhile. Its versions and tags must stay.
            target = self._client.create(self._path, exist_ok=True)
        with file.pin() as snapshot, target.begin_transaction(self._mode) as transaction:
            for offset, chunk in omit_zero_blocks(snapshot.scan(), snapshot.size):
                transaction.write(offset, chunk)
            return transaction.commit()

    def discard(self) -> None:
        """Release the uncommitted data and the temporary file."""
        self._transaction.abort()
        if self.temporary_file:
            with suppress(FileNotFoundError):
                # The lease would otherwise keep the ID of the removed file.
                self.temporary_file._set_writer_lock(False)
                self._client.remove(self.temporary_file.path)
            self.temporary_file = None

    def _create_target(self, temporary_file: piecelog.File) -> int:
        """Create the path with the data as its first version, and return that version."""
        if self._is_staged:
            # A clone has none of the intermediate versions.
            temporary_file.clone(self._path)
        else:
            self._client.rename(temporary_file.path, self._path)
            self.temporary_file = None
            with suppress(piecelog.Error):
                temporary_file._set_writer_lock(False)
        return 1

    def _stage_data(self) -> piecelog.File:
        if self.temporary_file is None:
            assert self._target is not None
            # A clone is in the log group of its source, where the uploaded pieces belong.
            path = self._generate_temporary_path()
            with self._target.pin() as snapshot:
                self._client._create_private_clone(snapshot, path)
            clone = self._client.open(path)
            clone._set_writer_lock(True)
            self._transaction._set_file(clone)
            self.temporary_file = clone
        self._is_staged = True
        self._transaction.commit()
        self._transaction = self.temporary_file.begin_transaction()
        self._uncommitted_range = range(0)
        return self.temporary_file

    def _generate_temporary_path(self) -> str:
        directory = posixpath.dirname(self._path)
        return posixpath.join(directory, f"{TEMPORARY_NAME_PREFIX}{uuid.uuid4()}")


def _is_link(client: piecelog.Client, path: str) -> bool:
    try:
        return client.get_entry_kind(path) == "link"
    except (FileNotFoundError, piecelog.VersionExpiredError):
        return False
