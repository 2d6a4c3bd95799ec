"""Wraps the methods of fsspec that decide about a file without asking its file system.

`OpenFile` infers the compression from the text of a path, which may end in a selector.
`blockcache::` maps its cache file with the size of the new version, although the file may be shorter.
The writers of `simplecache::` and `filecache::` upload their file even after an exception.
No wrapper affects other file systems.
"""

import os
import sys
from functools import cache, wraps
from typing import Any

from fsspec.caching import MMapCache
from fsspec.core import OpenFile
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile

from piecelog.reader import SnapshotReader
from piecelog.writer import is_closed_by_failed_block


def _find_piecelog_fs(fs: Any) -> Any:
    while isinstance(fs, CachingFileSystem):
        fs = fs.fs
    return fs if getattr(fs, "protocol", None) == "piecelog" else None


def _discard_local_file(file: Any) -> None:
    if file.closed or not _find_piecelog_fs(file.fs):
        return
    file.discard()
    file.closed = True
    if not file.autocommit and file in (pending_files := file.fs.transaction.files):
        pending_files.remove(file)
        # An earlier writer of the path has lost its local file, so the first upload must fail.
        if any(other.path == file.path for other in pending_files):
            pending_files.appendleft(file)


@cache
def install_fsspec_hooks() -> None:
    initialize_open_file, map_cache_file = OpenFile.__init__, MMapCache._makefile
    exit_local_file, close_local_file = LocalTempFile.__exit__, LocalTempFile.close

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

    @wraps(exit_local_file)
    def exit_or_discard(self: Any, exception_type: object, *details: object) -> None:
        if exception_type is not None:
            _discard_local_file(self)
        exit_local_file(self, exception_type, *details)

    @wraps(close_local_file)
    def close_or_discard(self: Any) -> None:
        # `open_files` removes its local files itself, and their `fs` is the target.
        is_from_open = isinstance(self.fs, CachingFileSystem)
        if is_from_open and is_closed_by_failed_block(sys._getframe().f_back):
            _discard_local_file(self)
        close_local_file(self)

    LocalTempFile.__exit__, LocalTempFile.close = exit_or_discard, close_or_discard
    OpenFile.__init__, MMapCache._makefile = initialize_with_selector, extend_and_map_file
