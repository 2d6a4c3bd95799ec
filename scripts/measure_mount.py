#!/usr/bin/env python3
"""Compare a mount with the native client, and replay I/O traces through several mounts.

A trace is a gzipped CSV file with the columns rank, op, offset and length.
"""

import argparse
import csv
import fcntl
import gzip
import io
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import piecelog

NAME = "measure-mount"
ROUND_COUNT = 5
TOTAL_BYTES = 256 << 20

Job = Callable[[], object]
Operation = tuple[str, int, int]


def time_job(job: Job) -> float:
    start_time = time.perf_counter()
    job()
    return time.perf_counter() - start_time


def run_processes(jobs: Sequence[Job]) -> None:
    processes = [get_context("fork").Process(target=job) for job in jobs]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0


def compare_rates(title: str, amount: float, jobs: dict[str, Job]) -> None:
    """Run the jobs alternately, and print the median and range of `amount` per second."""
    rounds = [[amount / time_job(job) for job in jobs.values()] for _ in range(ROUND_COUNT)]
    summaries = [
        f"{name} {statistics.median(rates):.0f} ({min(rates):.0f}-{max(rates):.0f})"
        for name, *rates in zip(jobs, *rounds, strict=True)
    ]
    print(f"{title}: {', '.join(summaries)}", flush=True)


def compare_transfers(file: piecelog.File, path: Path, call_bytes: int) -> None:
    data, buffer = os.urandom(call_bytes), bytearray(call_bytes)
    offsets = range(0, TOTAL_BYTES, call_bytes)

    def write_natively() -> None:
        for offset in offsets:
            file.write(offset, data)

    def write_through_mount() -> None:
        with path.open("r+b", buffering=0) as stream:
            stream.writelines(data for _ in offsets)

    def read_natively() -> None:
        with file.pin() as snapshot:
            assert sum(snapshot.read_into(offset, buffer) for offset in offsets) == TOTAL_BYTES

    def read_latest_natively() -> None:
        assert sum(len(file.read(offset, call_bytes).data) for offset in offsets) == TOTAL_BYTES

    def read_through_mount(mode: str) -> None:
        with io.FileIO(path, mode) as stream:
            assert sum(stream.readinto(buffer) for _ in offsets) == TOTAL_BYTES

    unit, megabytes = f"MB/s in calls of {call_bytes >> 20} MiB", TOTAL_BYTES / 1e6
    for title, native_job, mount_job in (
        ("write", write_natively, write_through_mount),
        ("read pinned", read_natively, partial(read_through_mount, "rb")),
        ("read latest", read_latest_natively, partial(read_through_mount, "r+b")),
    ):
        compare_rates(f"{title} {unit}", megabytes, {"native": native_job, "mount": mount_job})
    assert buffer == data


def compare_process_counts(path: Path, name: str) -> None:
    operations = [(name, index * 50_000, 4096) for index in range(3200)]
    jobs: dict[str, Job] = {
        f"{count} processes": partial(
            run_processes,
            [partial(replay_operations, path, operations[rank::count]) for rank in range(count)],
        )
        for count in (1, 16)
    }
    compare_rates(f"{name}s of 4 KiB per second", len(operations), jobs)


def replay_operations(path: Path, operations: list[Operation]) -> None:
    data = memoryview(os.urandom(max(length for _, _, length in operations)))
    descriptor = os.open(path, os.O_RDWR)
    actions: dict[str, Callable[[int, int], object]] = {
        "write": lambda offset, length: os.pwrite(descriptor, data[:length], offset),
        "append": lambda _, length: os.pwritev(descriptor, [data[:length]], -1, os.RWF_APPEND),
        "read": lambda offset, length: os.pread(descriptor, length, offset),
        "lock_write": lambda offset, length: fcntl.lockf(descriptor, fcntl.LOCK_EX, length, offset),
        "unlock": lambda offset, length: fcntl.lockf(descriptor, fcntl.LOCK_UN, length, offset),
        "truncate": lambda size, _: os.ftruncate(descriptor, size),
        "open": lambda *_: os.close(os.open(path, os.O_RDWR)),
        "close": lambda *_: os.close(os.dup(descriptor)),
        "fsync": lambda *_: os.fsync(descriptor),
    }
    for name, offset, length in operations:
        actions[name](offset, length)
    os.close(descriptor)


def replay_trace(trace: Path, paths: list[Path]) -> None:
    ranks: dict[int, list[Operation]] = defaultdict(list)
    with gzip.open(trace, "rt") as stream:
        for row in csv.DictReader(stream):
            ranks[int(row["rank"])].append((row["op"], int(row["offset"]), int(row["length"])))
    jobs = [partial(replay_operations, paths[rank % len(paths)], ranks[rank]) for rank in ranks]
    print(f"{trace.name}: {time_job(partial(run_processes, jobs)):.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mounts", nargs="+", type=Path, help="directories with running mounts")
    parser.add_argument("--traces", nargs="+", type=Path, default=[], help="replay these instead")
    arguments = parser.parse_args()
    paths = [mount / NAME for mount in arguments.mounts]
    with piecelog.connect() as client:
        file = client.create(f"/{NAME}", exist_ok=True)
        file.set_retention(window=1, history_bytes=0)
        for trace in arguments.traces:
            file.truncate(0)
            replay_trace(trace, paths)
        if not arguments.traces:
            for call_bytes in (1 << 20, 16 << 20, TOTAL_BYTES):
                compare_transfers(file, paths[0], call_bytes)
            for name in ("write", "read", "append"):
                compare_process_counts(paths[0], name)
        client.remove(file.path)


if __name__ == "__main__":
    main()
