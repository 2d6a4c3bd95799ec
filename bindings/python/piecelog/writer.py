"""The fsspec files that write one version."""

from __future__ import annotations

import io
import os
import sys
import traceback
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, Any, Self, cast

from fsspec.implementations.cached import CachingFileSystem
from fsspec.spec import AbstractBufferedFile

import piecelog
from piecelog.close_guard import CloseGuard, raise_after_discard
from piecelog.pending_version import PendingVersion

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from piecelog.filesystem import PiecelogFileSystem


class TransactionWriter(AbstractBufferedFile):
    """A seekable stream that `close` commits.

    An exception in a `with` block, a `close` during an exception and the garbage collector discard
    the data. The writer belongs to the process that opened it: a forked child neither commits nor
    discards it.
    """

    loc: int
    size: int
    version: int | None = None
    """The committed version, or `None` before the commit."""

    def __init__(self, fs: PiecelogFileSystem, path: str, mode: str, **options: Any) -> None:
        if mode not in ("wb", "xb", "ab", "w+b", "wb+", "x+b", "xb+"):
            raise NotImplementedError(
                f"mode {mode!r} must be 'rb', 'wb', 'w+b', 'xb', 'x+b' or 'ab'"
            )
        mode = mode.replace("+", "")
        self._process_id = os.getpid()
        # `blockcache::` sets `autocommit` by its own transaction, and ignores that of `fs`.
        joins_transaction = (
            fs._intrans and options.get("autocommit") and _is_called_by(CachingFileSystem._open)
        )
        if joins_transaction:
            options["autocommit"] = False
        self._is_deferred = not options.get("autocommit", True)
        self._is_discarded = False
        self._ignores_next_close = False
        self._is_entered = False
        self._guard = CloseGuard()
        self._content = PendingVersion(fs.client, path, mode)
        super().__init__(fs, path, mode, **options)
        self.loc = self.size = self._content.start_offset
        if joins_transaction:
            fs.transaction.files.append(self)

    def write(self, data: Buffer) -> int:
        self._check_open()
        with self._describe_errors():
            self._content.write(self._get_content_offset(self.loc), data)
        if byte_count := memoryview(data).nbytes:
            self.loc += byte_count
            self.size = max(self.size, self.loc)
        return byte_count

    def readable(self) -> bool:
        return self.mode != "ab" and not self.closed

    def read(self, length: int | None = -1) -> bytes:
        """Read back the written data."""
        self._check_open()
        if not self.readable():
            raise io.UnsupportedOperation("a file in mode 'ab' is not readable")
        end = self.size if length is None or length < 0 else min(self.loc + length, self.size)
        if end <= self.loc:
            return b""
        with self._describe_errors():
            data = self._content.read(self.loc, end - self.loc)
        self.loc = end
        return data

    def truncate(self, size: int | None = None) -> int:
        self._check_open()
        size = self.loc if size is None else size
        content_size = self._get_content_offset(size)
        with self._describe_errors():
            if size > self.size:
                self._content.write(content_size - 1, b"\0")
            elif size < self.size:
                if self.mode == "ab":
                    raise io.UnsupportedOperation("a file in mode 'ab' cannot shrink")
                self._content.truncate(content_size)
        self.size = size
        return size

    def seekable(self) -> bool:
        return True

    def seek(self, loc: int, whence: int = io.SEEK_SET) -> int:
        self._check_open()
        if whence not in (io.SEEK_SET, io.SEEK_CUR, io.SEEK_END):
            raise ValueError(f"whence {whence} must be 0, 1 or 2")
        position = int(loc) + (0, self.loc, self.size)[whence]
        if position < 0:
            raise ValueError(f"position {position} must not be negative")
        self.loc = position
        return position

    def flush(self, force: bool = False) -> None:
        """Do nothing, unless `close` sets `force` to commit the file."""
        self._check_open()
        if force:
            self.forced = True
            if self.autocommit:
                self.commit()

    def close(self) -> None:
        if self._ignores_next_close:
            self._ignores_next_close = False
            return
        is_pending = not (self.closed or self._is_discarded or self.version is not None)
        exception = self._guard.find_new_exception() if is_pending else None
        if exception is not None or self._is_discarded:
            self.discard()
        super().close()
        if exception is not None:
            raise_after_discard(exception, self.path)

    def commit(self) -> None:
        """Make the data a version now, even during an exception. Later calls do nothing."""
        # `fs.transaction` commits all of its files, and an error would stop it halfway.
        if self.version is not None or (self._is_deferred and self._is_discarded):
            return
        if self._is_inherited():
            raise piecelog.InvalidArgumentError(
                f"process {self._process_id} opened {self.path!r}, so its child cannot commit it"
            )
        try:
            with self._describe_errors():
                self.version = self._content.publish()
        finally:
            with suppress(piecelog.Error):
                self._content.discard()

    def discard(self) -> None:
        self._discard_at_close()
        if not self._is_inherited():
            self._content.discard()

    def _discard_at_close(self) -> None:
        """Until `close`, accept the writes with which the wrappers of this writer end."""
        self.autocommit = False
        self._is_discarded = True

    def _dealloc_warn(self, wrapper: object) -> None:
        """An `io` wrapper that is collected while open calls this, flushes, and calls `close`."""
        self._ignores_next_close = True

    def _is_inherited(self) -> bool:
        return os.getpid() != self._process_id

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError("I/O operation on closed file.")

    def _get_content_offset(self, position: int) -> int:
        if position < self._content.start_offset:
            raise io.UnsupportedOperation(
                f"position {position} is below {self._content.start_offset}, the first one that "
                f"mode {self.mode!r} can change"
            )
        return position - self._content.start_offset

    @contextmanager
    def _describe_errors(self) -> Iterator[None]:
        """Explain the errors after the end of a lease, which discards uploads and temporary files."""
        try:
            yield
        except (piecelog.UnavailableError, piecelog.NotFoundError) as error:
            message = f"cannot write {self.path!r}: {error}"
            temporary_file = self._content.temporary_file
            if temporary_file and isinstance(error, piecelog.NotFoundError):
                message += (
                    f"; the cluster removes the temporary file {temporary_file.path!r} if the "
                    "writer is paused or disconnected until its lease ends, and its directory "
                    "must not be moved or removed"
                )
            raise type(error)(message) from error

    def __enter__(self) -> Self:
        self._is_entered = True
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        self._is_entered = False
        if exception_type is not None:
            self.discard()
        self.close()

    def __del__(self) -> None:
        if self.closed or self._is_inherited() or self._is_discarded or self.version is not None:
            return
        try:
            message = f"the writer of {self.path!r} was never closed, so its data is discarded"
            warnings.warn(message, RuntimeWarning, stacklevel=2)
        finally:
            self.discard()

    def __hash__(self) -> int:
        return id(self)


def _is_called_by(function: Callable[..., object]) -> bool:
    frames = traceback.walk_stack(sys._getframe())
    return any(frame.f_code is function.__code__ for frame, _ in frames)


class EncodingWriter:
    """A text or compressing `stream` that commits or discards its `writer` when it ends.

    By itself, a text stream has no `commit`, and a compressor never closes its file.
    """

    def __init__(self, stream: Any, writer: TransactionWriter) -> None:
        self._stream = stream
        self._writer = writer
        self._ignores_next_close = False

    def close(self) -> None:
        if self._ignores_next_close:
            self._ignores_next_close = False
            return
        with self._writer:
            self._stream.close()

    def commit(self) -> None:
        """Close the stream and commit its data, even during an exception."""
        self._writer._guard = CloseGuard()
        self.close()
        self._writer.commit()

    def _dealloc_warn(self, wrapper: object) -> None:
        """See `TransactionWriter._dealloc_warn`."""
        self._ignores_next_close = True

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """Libraries tell text from binary streams with `isinstance`."""
        return cast(type, self._stream.__class__)

    def __enter__(self) -> Self:
        self._writer.__enter__()
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is None:
            self.close()
            return
        self._writer._discard_at_close()
        with suppress(piecelog.Error):
            self._stream.close()
        self._writer.__exit__(exception_type)


@io.TextIOBase.register
class TextWriter(EncodingWriter):
    """pandas recognizes a text stream by its `type`, which ignores `__class__`."""
