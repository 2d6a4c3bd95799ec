"""Collects operations in the format of crates/check/README.md."""

import json
import socket
import threading
import time
from collections.abc import Callable
from typing import Any, TextIO

from payload import encode_runs

Json = Any


class ServerClock(threading.local):
    """Asks `piecelog-faults serve-time` for each time, on one connection per thread."""

    def __init__(self, address: str) -> None:
        host, _, port = address.rpartition(":")
        self.connection = socket.create_connection((host, int(port)))

    def read_time_us(self) -> int:
        self.connection.sendall(b"\0")
        reply = self.connection.recv(8, socket.MSG_WAITALL)
        if len(reply) != 8:
            raise RuntimeError("the time server closed the connection")
        return int.from_bytes(reply, "little")


def read_monotonic_us() -> int:
    return time.monotonic_ns() // 1000


class History:
    def __init__(self, clock: int, read_time_us: Callable[[], int]) -> None:
        self.clock = clock
        self.read_time_us = read_time_us
        self.lock = threading.Lock()
        self.lines: list[str] = []

    def write_entries(self, output: TextIO) -> None:
        """Write all operations. The lock stays held, so that no further one starts."""
        self.lock.acquire()
        output.writelines(self.lines)
        output.flush()


class Operation:
    """One call. Until it is finished, the history lists it as never having returned."""

    def __init__(self, history: History, **fields: Json) -> None:
        self.history = history
        self.start_us = history.read_time_us()
        self.end_us: int | None = None
        self.fields = {"clock": history.clock, "start_us": self.start_us, **fields}
        error = {"kind": "OutcomeUnknown", "message": "the call never returned"}
        line = self._format_line({"error": error}, 2**64 - 1)
        with history.lock:
            self.index = len(history.lines)
            history.lines.append(line)

    def mark_end(self) -> int:
        """State that the call has chosen its version, although its data may be read later."""
        self.end_us = self.history.read_time_us()
        return self.end_us

    def set_reply(self, version: int | None, data: bytes = b"", **fields: Json) -> None:
        """`version` is `None` if the interface returns none."""
        end_us = self.end_us or self.mark_end()
        reply = {"version": version or 0, "data": encode_runs(data), **fields}
        outcome = {"unnumbered" if version is None else "ok": reply}
        self.history.lines[self.index] = self._format_line(outcome, end_us)

    def set_error(self, kind: str, message: str) -> None:
        outcome = {"error": {"kind": kind, "message": message}}
        self.history.lines[self.index] = self._format_line(outcome, self.mark_end())

    def _format_line(self, outcome: Json, end_us: int) -> str:
        entry = {"operation": {**self.fields, "end_us": end_us, "outcome": outcome}}
        return json.dumps(entry, separators=(",", ":")) + "\n"


def describe_write(ranges: list[tuple[int, bytes]], if_unchanged_since: int | None = None) -> Json:
    encoded_ranges = [(offset, encode_runs(data)) for offset, data in ranges]
    return {"write": {"ranges": encoded_ranges, "if_unchanged_since": if_unchanged_since}}


def describe_append(data: bytes) -> Json:
    return {"append": {"data": encode_runs(data)}}


def describe_replace(data: bytes) -> Json:
    return {"replace": {"data": encode_runs(data)}}


def describe_read(selector: Json, offset: int, length: int) -> Json:
    return {"read": {"selector": selector, "offset": offset, "length": length}}


def describe_stat(selector: Json) -> Json:
    return {"stat": {"selector": selector}}


def describe_selector(selector: int | str | None) -> Json:
    """Convert a version number, a tag name or `None`. A pattern must match only its prefix."""
    if selector is None:
        return "latest"
    return {"version": selector} if isinstance(selector, int) else {"tag": selector.rstrip("*")}


def describe_pin(version: int, since_us: int) -> Json:
    return {"pinned": {"version": version, "since_us": since_us}}
