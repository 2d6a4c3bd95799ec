"""Wraps the methods of fsspec that decide about a file without asking its file system.

`OpenFile` infers the compression from the text of a path, which may end in a selector.
`OpenFile` and `OpenFiles` close their files without the exception of their `with` block.
`blockcache::` maps its cache file with the size of the new version, although the file may be shorter.
The writers of `simplecache::` and `filecache::` upload their file even after an exception.
No wrapper affects other file systems.
"""

import os
from contextlib import ExitStack
from functools import cache, wraps
from typing import Any

from fsspec.caching import MMapCache
from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile

from piecelog.close_guard import CloseGuard, raise_after_discard
from piecelog.reader import SnapshotReader
from piecelog.writer import TransactionWriter


def _find_piecelog_fs(fs: Any) -> Any:
    while isinstance(fs, CachingFileSystem):
        fs = fs.fs
    return fs if getattr(fs, "protocol", None) == "piecelog" else None


def _is_pending_local_file(file: Any) -> bool:
    return isinstance(file, LocalTempFile) and not file.closed and bool(_find_piecelog_fs(file.fs))


def _discard_local_file(file: Any) -> None:
    file.discard()
    file.closed = True
    if not file.autocommit and file in (pending_files := file.fs.transaction.files):
        pending_files.remove(file)
        # An earlier writer of the path has lost its local file, so the first upload must fail.
        if any(other.path == file.path for other in pending_files):
            pending_files.appendleft(file)


def _close_without_upload(file: Any) -> None:
    file.fh.close()
    file.closed = True


def _discard_writer(file: Any) -> None:
    """Make the `close` of `file` commit nothing, if it is a writer of piecelog."""
    if isinstance(file, TransactionWriter) and not file.closed:
        file._discard_at_close()
    elif _is_pending_local_file(file):
        _discard_local_file(file)


@cache
def install_fsspec_hooks() -> None:
    _install_reader_hooks()
    _install_block_hooks()
    _install_local_file_hooks()


def _install_reader_hooks() -> None:
    initialize_open_file, map_cache_file = OpenFile.__init__, MMapCache._makefile

    @wraps(initialize_open_file)
    def initialize_with_selector(
        self: Any,
        fs: Any,
        path: str,
        mode: str = "rb",
        compression: str | None = None,
        *arguments: Any,
        **options: Any,
    ) -> None:
        if compression == "infer" and "r" in mode and (source_fs := _find_piecelog_fs(fs)):
            compression = source_fs._infer_compression(path)
        initialize_open_file(self, fs, path, mode, compression, *arguments, **options)

    @wraps(map_cache_file)
    def extend_and_map_file(self: Any) -> Any:
        is_reader = isinstance(getattr(self.fetcher, "__self__", None), SnapshotReader)
        if is_reader and self.size and self.location and os.path.exists(self.location):
            with open(self.location, "r+b") as file:
                # Unlike a truncation, this cannot shrink the file that a concurrent open needs.
                os.posix_fallocate(file.fileno(), self.size - 1, 1)
        return map_cache_file(self)

    OpenFile.__init__, MMapCache._makefile = initialize_with_selector, extend_and_map_file


def _install_block_hooks() -> None:
    exit_open_file, exit_open_files = OpenFile.__exit__, OpenFiles.__exit__

    @wraps(exit_open_file)
    def discard_and_exit(self: Any, *exception_info: object) -> None:
        if exception_info and exception_info[0] is not None and self.fobjects:
            _discard_writer(self.fobjects[0])
        exit_open_file(self, *exception_info)

    @wraps(exit_open_files)
    def discard_and_exit_all(self: Any, *exception_info: object) -> None:
        if "r" in self.mode or not _find_piecelog_fs(self.fs):
            exit_open_files(self, *exception_info)
        elif exception_info and exception_info[0] is not None:
            for local_file in self.files:
                _discard_writer(local_file)
            with ExitStack() as stack:
                for open_file in self:
                    stack.callback(open_file.__exit__, *exception_info)
        else:
            # `commit_many` would upload each local file before it is flushed, and again afterwards.
            for local_file in filter(_is_pending_local_file, self.files):
                _close_without_upload(local_file)
            exit_open_files(self, *exception_info)

    OpenFile.__exit__, OpenFiles.__exit__ = discard_and_exit, discard_and_exit_all


def _install_local_file_hooks() -> None:
    initialize_local_file, exit_local_file = LocalTempFile.__init__, LocalTempFile.__exit__
    close_local_file, commit_local_file = LocalTempFile.close, LocalTempFile.commit

    @wraps(initialize_local_file)
    def initialize_with_guard(self: Any, *arguments: Any, **options: Any) -> None:
        initialize_local_file(self, *arguments, **options)
        if _find_piecelog_fs(self.fs):
            self._guard = CloseGuard()

    @wraps(exit_local_file)
    def exit_or_discard(self: Any, exception_type: object, *details: object) -> None:
        if exception_type is not None:
            _discard_writer(self)
        exit_local_file(self, exception_type, *details)

    @wraps(close_local_file)
    def close_or_discard(self: Any) -> None:
        exception = self._guard.find_new_exception() if _is_pending_local_file(self) else None
        if exception is not None:
            _discard_local_file(self)
            raise_after_discard(exception, self.path)
        close_local_file(self)

    @wraps(commit_local_file)
    def close_and_commit(self: Any) -> None:
        if _is_pending_local_file(self):
            _close_without_upload(self)
        commit_local_file(self)

    LocalTempFile.__init__, LocalTempFile.__exit__ = initialize_with_guard, exit_or_discard
    LocalTempFile.close, LocalTempFile.commit = close_or_discard, close_and_commit
