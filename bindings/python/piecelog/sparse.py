"""Copies in which blocks of zeros become holes."""

from collections.abc import Iterable, Iterator
from typing import Any

from piecelog._native import HoleFinder


def omit_zero_blocks(chunks: Iterable[bytes], size: int | None) -> Iterator[tuple[int, memoryview]]:
    """Yield the offset and bytes of the data in consecutive `chunks`, and always the last byte.

    `size` is their total length, if known.
    """
    finder, offset, data_end = HoleFinder(size), 0, 0
    for chunk in chunks:
        for start, end in finder.find_data_ranges(chunk):
            yield offset + start, memoryview(chunk)[start:end]
            data_end = offset + end
        offset += len(chunk)
    if data_end < offset:
        yield offset - 1, memoryview(b"\0")


def write_chunks(target: Any, chunks: Iterable[bytes], size: int | None, is_sparse: bool) -> None:
    """Write `chunks` to the stream `target`, which with `is_sparse` must be empty and seekable."""
    if not is_sparse:
        for chunk in chunks:
            target.write(chunk)
        return
    for offset, data in omit_zero_blocks(chunks, size):
        target.seek(offset)
        target.write(data)
