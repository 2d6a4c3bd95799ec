#!/usr/bin/env python3
"""Time `ls -l`, `du` and `rm -r` in a mount, and count the bytes that concurrent readers fetch.

The count is that of all network interfaces, so the machine must be otherwise idle.
"""

import argparse
import hashlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from measure_mount import run_processes, time_job

import piecelog

NAME = "measure-mount-jobs"
FILE_BYTES = 512
MIB = 1 << 20
SHARED_FILE_MIB = 1024


def run_command(command: str, directory: Path, native_seconds: float) -> str:
    """Print the duration of `command`, and return its output."""
    start_time = time.perf_counter()
    output = subprocess.check_output(command.split(), cwd=directory, text=True)
    seconds = time.perf_counter() - start_time
    print(f"{command}: {seconds:.2f} s, {seconds / native_seconds:.2f} times native", flush=True)
    return output


def measure_metadata(client: piecelog.Client, mount: Path, file_count: int, depth: int) -> None:
    names = [NAME, *map(str, range(1, depth))]
    directory = "/".join(names)
    paths = [f"/{directory}/{index}" for index in range(file_count)]
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda path: client.create(path).write(0, os.urandom(FILE_BYTES)), paths))
    native_seconds = time_job(lambda: [client.stat(path) for path in paths])
    print(f"one native stat for each of {file_count} files: {native_seconds:.2f} s", flush=True)
    run = partial(run_command, native_seconds=native_seconds)
    for start in (depth, depth - 1, 0):
        listing = run(f"ls -l {'/'.join(names[start:])}", mount.joinpath(*names[:start]))
        sizes = [int(line.split()[4]) for line in listing.splitlines()[1:]]
        assert sizes == [FILE_BYTES] * file_count
    assert int(run(f"du -sb {directory}", mount).split()[0]) == FILE_BYTES * file_count
    run(f"rm -r {NAME}", mount)


def measure_shared_reads(client: piecelog.Client, mount: Path, reader_count: int) -> None:
    def verify_content() -> None:
        with (mount / NAME).open("rb") as stream:
            assert hashlib.file_digest(stream, "sha256").digest() == expected.digest()

    def count_received_bytes() -> int:
        counters = Path("/sys/class/net").glob("*/statistics/rx_bytes")
        return sum(int(counter.read_text()) for counter in counters)

    file, expected = client.create(f"/{NAME}"), hashlib.sha256()
    for offset in range(0, SHARED_FILE_MIB * MIB, 16 * MIB):
        data = os.urandom(16 * MIB)
        expected.update(data)
        file.write(offset, data)
    start_bytes = count_received_bytes()
    seconds = time_job(partial(run_processes, [verify_content] * reader_count))
    ratio = (count_received_bytes() - start_bytes) / (SHARED_FILE_MIB * MIB)
    print(f"{reader_count} readers: {seconds:.2f} s, fetched {ratio:.2f} times the file")
    client.remove(file.path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mount", type=Path, help="a directory with a running mount")
    parser.add_argument("--files", type=int, default=20_000, help="0 skips the metadata")
    parser.add_argument("--depth", type=int, default=6, help="directories above each file")
    parser.add_argument("--readers", type=int, default=15, help="0 skips the reads")
    arguments = parser.parse_args()
    with piecelog.connect() as client:
        if arguments.files:
            measure_metadata(client, arguments.mount, arguments.files, arguments.depth)
        if arguments.readers:
            measure_shared_reads(client, arguments.mount, arguments.readers)


if __name__ == "__main__":
    main()
