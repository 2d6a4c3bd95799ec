"""Makes fsspec's compressors commit the piecelog writer under them when they are closed.

`fsspec.open(...).open()` and `blockcache::` return a compressor that leaves its file open, and rely
on the garbage collector to close it. That would discard a piecelog writer.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from fsspec.compression import compr

from piecelog.writer import EncodingWriter, TransactionWriter


@dataclass(frozen=True)
class _CommittingCodec:
    """Behaves like `open_stream`, unless the file is a writer that no `with` block will close."""

    open_stream: Callable[..., Any]

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        stream = self.open_stream(*arguments, **options)
        match arguments:
            case (TransactionWriter(_is_entered=False) as writer, *_):
                return EncodingWriter(stream, writer)
        return stream


def install_compression_hooks() -> None:
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, _CommittingCodec):
            compr[name] = _CommittingCodec(codec)
