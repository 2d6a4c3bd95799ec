"""Generates payloads, and encodes bytes as the runs of crates/check/README.md."""

import random

MODULUS = 251
Run = tuple[int, int, int]


def generate_payload(length: int) -> bytes:
    return expand_run(random.randrange(MODULUS), random.randrange(1, MODULUS), length)


def expand_run(first: int, step: int, length: int) -> bytes:
    if step == 0:
        return bytes([first]) * length
    start = _PERIODS[step].index(first)
    return (_PERIODS[step] * (length // MODULUS + 2))[start : start + length]


def encode_runs(data: bytes) -> list[Run]:
    runs = []
    offset = 0
    while offset < len(data):
        first, second = data[offset], data[min(offset + 1, len(data) - 1)]
        step = (second - first) % MODULUS if max(first, second) < MODULUS else 0
        length = _measure_run(data, offset, step)
        runs.append((first, step, length))
        offset += length
    return runs


def _measure_run(data: bytes, offset: int, step: int) -> int:
    """Return the length of the run at `offset`, by an exponential search for its last byte."""
    last_offset, increment = offset, 64
    while increment > 0:
        if data.startswith(expand_run(data[last_offset], step, increment + 1), last_offset):
            last_offset += increment
            increment = min(2 * increment, 1 << 16)
        else:
            increment //= 2
    return last_offset - offset + 1


_PERIODS = [bytes(index * step % MODULUS for index in range(MODULUS)) for step in range(MODULUS)]
