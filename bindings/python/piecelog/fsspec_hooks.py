"""Wraps two methods of fsspec that decide about a file without asking its file system.

`OpenFile` infers the compression from the text of a path, which may end in a selector.
`blockcache::` maps its cache file with the size of the new version, although the file may be shorter.
Neither wrapper affects other file systems.
"""

import os
from functools import cache, wraps
from typing import Any

from fsspec.caching import MMapCache
from fsspec.core import OpenFile
from fsspec.implementations.cached import CachingFileSystem

from piecelog.reader import SnapshotReader


@cache
def install_fsspec_hooks() -> None:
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
        if compression == "infer" and "r" in mode:
            source_fs = fs
            while isinstance(source_fs, CachingFileSystem):
                source_fs = source_fs.fs
            if getattr(source_fs, "protocol", None) == "piecelog":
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
