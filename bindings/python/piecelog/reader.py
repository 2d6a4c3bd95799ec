"""The fsspec file that reads one version."""

from __future__ import annotations

from contextlib import suppress
from typing import TYPE_CHECKING, Any, NamedTuple

from fsspec.caching import BaseCache, MMapCache
from fsspec.spec import AbstractBufferedFile

import piecelog
from piecelog.block_cache import VerifiedBlockCache

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from piecelog.filesystem import PiecelogFileSystem


class ContentId(NamedTuple):
    """Differs between any two versions, files or clusters."""

    cluster_id: int
    id: int
    version: int


class SnapshotReader(AbstractBufferedFile):
    """One pinned version. Reads of more than `block_size` bytes bypass the read-ahead cache."""

    DEFAULT_BLOCK_SIZE = 128 << 10
    loc: int

    def __init__(self, fs: PiecelogFileSystem, snapshot: piecelog.Snapshot, **options: Any) -> None:
        self.snapshot = snapshot
        self.version = snapshot.version
        self._content_id = ContentId(snapshot.file._cluster_id, snapshot.file.id, snapshot.version)
        self._commit_time: float | None = None
        self._options = options
        if options.get("cache_type") == "blockcache":
            # By default, this cache fetches through the path, which may name a newer version.
            cache_options = options.get("cache_options") or {}
            options["cache_options"] = {**cache_options, "multi_fetcher": None}
        super().__init__(fs, snapshot.file.path, **{**options, "size": snapshot.size})

    @property
    def details(self) -> dict[str, Any]:
        """`mtime` is `None` if the reader was closed and its version ended before the first call."""
        if self._commit_time is None:
            with suppress(FileNotFoundError):
                self._commit_time = find_commit_time(self.snapshot)
        return describe_file(self.path, self._content_id, self.size, self._commit_time)

    @property
    def cache(self) -> BaseCache:
        return self._cache

    @cache.setter
    def cache(self, cache: BaseCache) -> None:
        """The `blockcache::` file system assigns its cache after it has opened the file."""
        if isinstance(cache, MMapCache) and cache.location is not None:
            cache.close()
            cache = VerifiedBlockCache(
                self.blocksize, self._fetch_range, self.size, cache.location, self._content_id
            )
        self._cache = cache

    def __setattr__(self, name: str, value: object) -> None:
        """Ignore the `close` hook of `blockcache::`.

        It can mark the cache file as complete, after which fsspec would return that file's bytes.
        """
        if name != "close" or not isinstance(self.cache, VerifiedBlockCache):
            super().__setattr__(name, value)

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

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self.snapshot.read(start, max(end - start, 0))

    def __hash__(self) -> int:
        return hash(self._content_id)

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen_reader, (self.fs, self.snapshot, self._options), {"loc": self.loc}

    def __dask_tokenize__(self) -> Any:
        return "piecelog", *self._content_id


def describe_file(
    path: str, content_id: ContentId, size: int, commit_time: float | None
) -> dict[str, Any]:
    """Return the result of `info`. pyarrow reads `mtime`, in seconds since the Unix epoch."""
    return {
        "name": path,
        "type": "file",
        "size": size,
        **content_id._asdict(),
        "mtime": commit_time,
    }


def find_commit_time(snapshot: piecelog.Snapshot) -> float | None:
    """Return `None` if `snapshot` is closed and its version has expired."""
    summaries = snapshot.file.list_versions(1, before=snapshot.version + 1)
    return {summary.version: summary.commit_time for summary in summaries}.get(snapshot.version)


def _reopen_reader(
    fs: PiecelogFileSystem, snapshot: piecelog.Snapshot, options: dict[str, Any]
) -> SnapshotReader:
    return SnapshotReader(fs, snapshot, **options)
