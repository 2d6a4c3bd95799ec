"""The fsspec file that reads one version."""

from __future__ import annotations

from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fsspec.caching import BaseCache, MMapCache
from fsspec.spec import AbstractBufferedFile

import piecelog

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from piecelog.filesystem import PiecelogFileSystem


class SnapshotReader(AbstractBufferedFile):
    """One pinned version. Reads of more than `block_size` bytes bypass the read-ahead cache."""

    DEFAULT_BLOCK_SIZE = 128 << 10
    loc: int

    def __init__(self, fs: PiecelogFileSystem, snapshot: piecelog.Snapshot, **options: Any) -> None:
        self.snapshot = snapshot
        self.version = snapshot.version
        self._options = options
        if options.get("cache_type") == "blockcache":
            # By default, this cache fetches through the path, which may name a newer version.
            cache_options = options.get("cache_options") or {}
            options["cache_options"] = {**cache_options, "multi_fetcher": None}
        super().__init__(fs, snapshot.file.path, **{**options, "size": snapshot.size})

    @cached_property
    def details(self) -> dict[str, Any]:
        return describe_snapshot(self.snapshot)

    @property
    def cache(self) -> BaseCache:
        return self._cache

    @cache.setter
    def cache(self, cache: BaseCache) -> None:
        """The `blockcache::` file system assigns its cache after it has opened the file."""
        is_persistent = isinstance(cache, MMapCache) and cache.location is not None
        self._cache = self._bind_cache_file(cache) if is_persistent else cache

    def read(self, length: int | None = -1) -> Any:
        length = self.size if length is None or length < 0 else length
        if not self._bypasses_cache(length):
            return super().read(length)
        data = self.snapshot.read(self.loc, length)
        self.loc += len(data)
        return data

    def readinto(self, buffer: Buffer) -> Any:
        if not self._bypasses_cache(memoryview(buffer).nbytes):
            return super().readinto(buffer)
        byte_count = self.snapshot.read_into(self.loc, buffer)
        self.loc += byte_count
        return byte_count

    def close(self) -> None:
        super().close()
        self.snapshot.close()

    def _bypasses_cache(self, length: int) -> bool:
        is_large = length > self.blocksize
        return is_large and not self.closed and self.cache.name in ("readahead", "none")

    def _bind_cache_file(self, cache: MMapCache) -> BaseCache:
        """Return a cache that holds only this version, in the file of `cache` if possible.

        fsspec keeps one cache file and one list of its blocks per path. A label beside the file
        records the version to which they belong.
        """
        cache_file, label_file = Path(cache.location), Path(f"{cache.location}.version")
        label = label_file.read_text() if label_file.exists() else ""
        expected_label = f"{self.snapshot.file.id}@{self.version}"
        cache.close()
        if label != expected_label:
            # Open readers of the other version keep their mapping of the removed file.
            cache_file.unlink(missing_ok=True)
            # fsspec passes `size` with an existing block list. It starts another list once the
            # file is missing, but merges the old one into it if both are of the same version.
            if self._options.get("size") is not None or label == f"removed {expected_label}":
                label_file.write_text(f"removed {label.removeprefix('removed ')}")
                return MMapCache(self.blocksize, self._fetch_range, self.size)
            label_file.write_text(expected_label)
        return MMapCache(self.blocksize, self._fetch_range, self.size, cache.location, cache.blocks)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self.snapshot.read(start, max(end - start, 0))

    def __hash__(self) -> int:
        return hash((self.snapshot.file.id, self.version))

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen_reader, (self.fs, self.snapshot, self._options), {"loc": self.loc}

    def __dask_tokenize__(self) -> Any:
        return self.fs, self.snapshot.file.id, self.version


def describe_file(
    file: piecelog.File, version: int, size: int, commit_time: float | None
) -> dict[str, Any]:
    """Return the result of `info`. pyarrow reads `mtime`, in seconds since the Unix epoch."""
    return {
        "name": file.path,
        "type": "file",
        "size": size,
        "id": file.id,
        "version": version,
        "mtime": commit_time,
    }


def describe_snapshot(snapshot: piecelog.Snapshot) -> dict[str, Any]:
    """`mtime` is `None` if `snapshot` is closed and its version has expired."""
    summaries = snapshot.file.list_versions(1, before=snapshot.version + 1)
    commit_times = {summary.version: summary.commit_time for summary in summaries}
    commit_time = commit_times.get(snapshot.version)
    return describe_file(snapshot.file, snapshot.version, snapshot.size, commit_time)


def _reopen_reader(
    fs: PiecelogFileSystem, snapshot: piecelog.Snapshot, options: dict[str, Any]
) -> SnapshotReader:
    return SnapshotReader(fs, snapshot, **options)
