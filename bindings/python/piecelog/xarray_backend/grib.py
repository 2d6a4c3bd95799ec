"""The messages of a GRIB file, in the form in which cfgrib accepts them without a local path."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import Any

import eccodes
from cfgrib.messages import Message

import piecelog

SEARCH_BYTES = 64 << 10
INDICATOR_BYTES = 16
BITMAP_SECTION, DATA_SECTION = 6, 7
REUSED_BITMAP = 254


class MessageList(Sequence[Any]):
    """Has one item for each field, and reads it again at each access."""

    def __init__(self, reader: Any) -> None:
        # The finalizer of the reader closes its snapshot.
        self.reader = reader
        self.fields = [
            (offset, len(message), index)
            for offset, message in _read_messages(reader.snapshot)
            for index, _ in enumerate(_split_fields(message))
        ]

    def __len__(self) -> int:
        return len(self.fields)

    def __getitem__(self, index: Any) -> Any:
        offset, length, field_index = self.fields[index]
        field = list(_split_fields(self.reader.snapshot.read(offset, length)))[field_index]
        return Message(codes_id=eccodes.codes_new_from_message(field))


def _read_messages(snapshot: piecelog.Snapshot) -> Iterator[tuple[int, bytes]]:
    offset = 0
    while offset < snapshot.size:
        start = snapshot.read(offset, SEARCH_BYTES + 3).find(b"GRIB")
        offset += SEARCH_BYTES if start < 0 else start
        if start >= 0:
            indicator = snapshot.read(offset, INDICATOR_BYTES)
            length = int.from_bytes(indicator[4:7] if indicator[7:8] == b"\1" else indicator[8:])
            message = snapshot.read(offset, min(length, snapshot.size))
            if len(message) < length or not message.endswith(b"7777"):
                raise piecelog.InvalidArgumentError(
                    f"the GRIB message at offset {offset} of {snapshot.file.path} is incomplete, "
                    "or has edition 1 and over 8 MiB, which only the mount can open"
                )
            yield offset, message
            offset += length


def _split_fields(message: bytes) -> Iterator[bytes]:
    """Return a message for each field. In edition 2, a field repeats only the sections that differ."""
    if message[7] != 2:
        yield message
        return
    sections: dict[int, bytes] = {}
    offset, last_bitmap = INDICATOR_BYTES, b""
    while offset < len(message) - 4:
        length, number = int.from_bytes(message[offset : offset + 4]), message[offset + 4]
        sections[number] = section = message[offset : offset + length]
        offset += max(length, 5)
        if number == BITMAP_SECTION and section[5] == REUSED_BITMAP:
            sections[number] = last_bitmap
        elif number == BITMAP_SECTION and section[5] == 0:
            last_bitmap = section
        elif number == DATA_SECTION:
            body = b"".join(sections[number] for number in sorted(sections)) + b"7777"
            yield message[:8] + (INDICATOR_BYTES + len(body)).to_bytes(8) + body
