"""The open files of the fsspec file system."""

from __future__ import annotations

import io
import uuid
from contextlib import suppress
from typing import TYPE_CHECKING, Any, Self

from fsspec.spec import AbstractBufferedFile

import piecelog
from piecelog._native import TEMPORARY_NAME_PREFIX

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from piecelog.filesystem import PiecelogFileSystem

# The end of a lease discards its uploads and its temporary files.
_LEASE_ERRORS = (piecelog.UnavailableError, piecelog.NotFoundError)


class SnapshotReader(AbstractBufferedFile):
    """One pinned version. Reads of at least `block_size` bytes bypass the cache."""

    DEFAULT_BLOCK_SIZE = 128 << 10
    loc: int

    def __init__(self, fs: PiecelogFileSystem, snapshot: piecelog.Snapshot, **options: Any) -> None:
        self.snapshot = snapshot
        self.version = snapshot.version
        self.details = describe_file(snapshot.file, snapshot.version, snapshot.size)
        self._options = options
        if options.get("cache_type") == "blockcache":
            # By default, this cache fetches through the path, which may name a newer version.
            cache_options = options.get("cache_options") or {}
            options["cache_options"] = {**cache_options, "multi_fetcher": None}
        super().__init__(fs, snapshot.file.path, **{**options, "size": snapshot.size})

    def read(self, length: int | None = -1) -> Any:
        if self.closed or (length is not None and 0 <= length < self.blocksize):
            return super().read(length)
        data = self.snapshot.read(self.loc, None if length is None or length < 0 else length)
        self.loc += len(data)
        return data

    def readinto(self, buffer: Buffer) -> Any:
        if self.closed or memoryview(buffer).nbytes < self.blocksize:
            return super().readinto(buffer)
        byte_count = self.snapshot.read_into(self.loc, buffer)
        self.loc += byte_count
        return byte_count

    def close(self) -> None:
        super().close()
        self.snapshot.close()

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self.snapshot.read(start, max(end - start, 0))

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen_reader, (self.fs, self.snapshot, self._options), {"loc": self.loc}

    def __dask_tokenize__(self) -> Any:
        return self.fs, self.details


class TransactionWriter(AbstractBufferedFile):
    """A seekable stream that `close` commits. An exception in a `with` block discards it."""

    loc: int
    version: int | None = None
    """The committed version, or `None` before the commit."""

    def __init__(self, fs: PiecelogFileSystem, path: str, mode: str, **options: Any) -> None:
        if mode not in ("wb", "xb", "ab"):
            raise NotImplementedError(f"mode {mode!r} must be 'rb', 'wb', 'xb' or 'ab'")
        # A new path must not exist before the commit.
        self._temporary_path = None
        if not fs.exists(path):
            self._temporary_path = f"{fs._parent(path)}/{TEMPORARY_NAME_PREFIX}{uuid.uuid4()}"
        file = fs.client.create(self._temporary_path or path, exist_ok=mode != "xb")
        if self._temporary_path:
            file._set_writer_lock(True)
        self._file = file
        self.transaction = file.begin_transaction("append" if mode == "ab" else "replace")
        self.size = 0
        super().__init__(fs, path, mode, **options)

    def write(self, data: Buffer) -> int:
        if self.closed:
            raise ValueError("I/O operation on closed file.")
        try:
            self.transaction.write(self.loc, data)
        except _LEASE_ERRORS as error:
            raise self._describe_error(error) from error
        byte_count = memoryview(data).nbytes
        self.loc += byte_count
        self.size = max(self.size, self.loc)
        return byte_count

    def seekable(self) -> bool:
        return bool(self.mode != "ab")

    def seek(self, loc: int, whence: int = io.SEEK_SET) -> int:
        if not self.seekable():
            raise io.UnsupportedOperation("a file in mode 'ab' is not seekable")
        position = int(loc) + (0, self.loc, self.size)[whence]
        if position < 0:
            raise ValueError(f"position {position} must not be negative")
        self.loc = position
        return position

    def commit(self) -> None:
        try:
            self.version = self.transaction.commit()
            if self._temporary_path:
                self._publish_file(self._temporary_path)
        except _LEASE_ERRORS as error:
            raise self._describe_error(error) from error
        finally:
            if self._temporary_path:
                with suppress(piecelog.Error):
                    self.discard()

    def _describe_error(self, error: piecelog.Error) -> piecelog.Error:
        message = f"cannot write {self.path!r}: {error}"
        if self._temporary_path and isinstance(error, piecelog.NotFoundError):
            message += (
                f"; the cluster removes the temporary file {self._temporary_path!r} if the "
                "writer is paused or disconnected until its lease ends"
            )
        return type(error)(message)

    def _publish_file(self, temporary_path: str) -> None:
        try:
            self.fs.client.rename(temporary_path, self.path)
            self._temporary_path = None
            with suppress(piecelog.Error):
                self._file._set_writer_lock(False)
        except FileExistsError:
            # Another writer has created the path meanwhile. Its versions and tags must stay.
            with (
                self.fs.client.pin(temporary_path) as snapshot,
                TransactionWriter(self.fs, self.path, self.mode) as writer,
            ):
                writer.writelines(snapshot.scan())
            self.version = writer.version

    def discard(self) -> None:
        self.transaction.abort()
        if self._temporary_path:
            with suppress(FileNotFoundError):
                # The lease would otherwise keep the ID of the removed file.
                self._file._set_writer_lock(False)
                self.fs.rm_file(self._temporary_path)
            self._temporary_path = None

    def _upload_chunk(self, final: bool = False) -> None:
        if final and self.autocommit:
            self.commit()

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is not None:
            self.autocommit = False
            self.discard()
        self.close()

    def __hash__(self) -> int:
        return id(self)


class EncodingWriter:
    """A text or compressing `stream` that commits or discards its `writer` when it ends.

    By itself, a text stream would commit after an exception, and a compressor would leave the
    commit to the garbage collector, which hides its errors.
    """

    def __init__(self, stream: Any, writer: TransactionWriter) -> None:
        self._stream = stream
        self._writer = writer

    def close(self) -> None:
        with self._writer:
            self._stream.close()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """Libraries such as pandas tell text from binary streams with `isinstance`."""
        return type(self._stream)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is None:
            self.close()
            return
        self._writer.autocommit = False
        with suppress(piecelog.Error):
            self._stream.close()
        self._writer.__exit__(exception_type)


def describe_file(file: piecelog.File, version: int, size: int) -> dict[str, Any]:
    return {"name": file.path, "type": "file", "size": size, "id": file.id, "version": version}


def _reopen_reader(
    fs: PiecelogFileSystem, snapshot: piecelog.Snapshot, options: dict[str, Any]
) -> SnapshotReader:
    return SnapshotReader(fs, snapshot, **options)
