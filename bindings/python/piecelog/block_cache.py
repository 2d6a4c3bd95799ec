"""The persistent cache of a reader under `blockcache::`.

fsspec keeps one cache file and one list of its blocks per path, and merges the lists of different
versions. This cache ignores that list. It verifies each block by a digest that also covers the
version, so readers of any versions, in any processes, can share the file. The digests are in a
second file, because `simplecache::` and `filecache::` return the first one as it is.
"""

from __future__ import annotations

import hashlib
import io
import os
from collections.abc import Callable
from itertools import groupby

from fsspec.caching import BaseCache

_DIGEST_BYTES = hashlib.sha256().digest_size


class VerifiedBlockCache(BaseCache):
    name = "piecelog"

    def __init__(
        self,
        blocksize: int,
        fetcher: Callable[[int, int], bytes],
        size: int,
        location: str,
        content_id: tuple[int, ...],
    ) -> None:
        super().__init__(blocksize, fetcher, size)
        # fsspec could not map an empty cache file for a later version.
        self._file = _open_cache_file(location if size else os.devnull)
        self._digest_file = _open_cache_file(f"{location}.digests" if size else os.devnull)
        self._content_id = content_id
        # The last block of the previous read, which a sequence of small reads verifies only once.
        self._last_block: dict[int, bytes] = {}

    def close(self) -> None:
        self._file.close()
        self._digest_file.close()

    def _fetch(self, start: int, end: int) -> bytes:
        end = min(end, self.size)
        if start >= end:
            return b""
        indexes = range(start // self.blocksize, (end - 1) // self.blocksize + 1)
        blocks = {
            index: self._last_block.get(index) or self._load_block(index) for index in indexes
        }
        for is_cached, group in groupby(indexes, lambda index: bool(blocks[index])):
            run = list(group)
            if is_cached:
                self.hit_count += len(run)
            else:
                blocks.update(self._download_blocks(run))
        self._last_block = {indexes[-1]: blocks[indexes[-1]]}
        offset = start % self.blocksize
        return b"".join(blocks.values())[offset : offset + end - start]

    def _load_block(self, index: int) -> bytes:
        """Return no bytes unless the file holds this version's block."""
        offset = index * int(self.blocksize)
        block = os.pread(self._file.fileno(), min(self.blocksize, self.size - offset), offset)
        digest = os.pread(self._digest_file.fileno(), _DIGEST_BYTES, index * _DIGEST_BYTES)
        return block if any(digest) and digest == self._compute_digest(index, block) else b""

    def _download_blocks(self, indexes: list[int]) -> dict[int, bytes]:
        """Fetch and store the blocks with the consecutive `indexes`."""
        start, end = indexes[0] * self.blocksize, (indexes[-1] + 1) * self.blocksize
        data = io.BytesIO(self.fetcher(start, end))
        blocks = {index: data.read(self.blocksize) for index in indexes}
        for index, block in blocks.items():
            digest = self._compute_digest(index, block)
            os.pwrite(self._file.fileno(), block, index * int(self.blocksize))
            os.pwrite(self._digest_file.fileno(), digest, index * _DIGEST_BYTES)
        self.miss_count += len(blocks)
        self.total_requested_bytes += data.tell()
        return blocks

    def _compute_digest(self, index: int, block: bytes) -> bytes:
        digest = hashlib.sha256(repr((self._content_id, self.blocksize, index)).encode())
        digest.update(block)
        return digest.digest()


def _open_cache_file(path: str) -> io.FileIO:
    return io.FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+")
