"""Copies in which blocks of zeros become holes."""

from collections.abc import Iterable, Iterator
from typing import Any

from piecelog._native import HoleFinder

# Each hole takes one more write, which is a commit if the local file is on a mount.
MIN_LOCAL_HOLE_BYTES = 1 << 20


def omit_zero_blocks(
    chunks: Iterable[bytes], size: int | None, min_hole_bytes: int = 0
) -> Iterator[tuple[int, memoryview]]:
    """Yield the offset and bytes of the data in consecutive `chunks`, and always the last byte.

    `size` is their total length, if known. Within a chunk, holes below `min_hole_bytes` are data.
    """
    finder, offset, data_end = HoleFinder(size), 0, 0
    for chunk in chunks:
        ranges: list[tuple[int, int]] = []
        for start, end in finder.find_data_ranges(chunk):
            is_joined = bool(ranges) and start - ranges[-1][1] < min_hole_bytes
            ranges.append((ranges.pop()[0] if is_joined else start, end))
        for start, end in ranges:
            yield offset + start, memoryview(chunk)[start:end]
            data_end = offset + end
        offset += len(chunk)
    if data_end < offset:
        yield offset - 1, memoryview(b"\0")


def write_chunks(
    target: Any, chunks: Iterable[bytes], size: int | None, is_sparse: bool, min_hole_bytes: int = 0
) -> None:
    """Write `chunks` to the stream `target`, which with `is_sparse` must be empty and seekable."""
    if not is_sparse:
        for chunk in chunks:
            target.write(chunk)
        return
    for offset, data in omit_zero_blocks(chunks, size, min_hole_bytes):
        target.seek(offset)
        target.write(data)
