"""Time the same calls through Rust, C and Python, alternately, and print microseconds per call.

It needs a release build of the Python package, and a cluster with a few GB of free space.
"""

import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import piecelog

DIRECTORY = Path(__file__).resolve().parent
PATH = "/benchmarks/call-latency"
ROUND_COUNT = 7
# Operation, bytes per call, and calls per round.
WORKLOADS = [
    ("write", 4096, 400),
    ("read", 4096, 3000),
    ("write", 64 << 20, 9),
    ("read", 64 << 20, 15),
]

Command = list[str | Path]


def build_programs(prefix: Path) -> dict[str, Command]:
    rust: Command = ["cargo", "run", "-qr", "-p", "piecelog-client", "--example", "call_latency"]
    subprocess.run(["make", "-sC", DIRECTORY.parent, "install", f"PREFIX={prefix}"], check=True)
    flags = ["-O2", "-Iinclude", "-Llib", f"-Wl,-rpath,{prefix}/lib", "-lpiecelog"]
    subprocess.run(["cc", DIRECTORY / "call_latency.c", *flags], cwd=prefix, check=True)
    return {
        "Rust, async": [*rust, "async"],
        "Rust, blocking": [*rust, "blocking"],
        "C": [prefix / "a.out"],
        "Python": [sys.executable, DIRECTORY / "call_latency.py"],
    }


def compare_programs(programs: dict[str, Command], arguments: list[str]) -> None:
    samples: dict[str, list[int]] = {name: [] for name in programs}
    for _ in range(ROUND_COUNT):
        for name, command in programs.items():
            samples[name].append(int(subprocess.check_output([*command, *arguments])))
    for name, durations in samples.items():
        median = statistics.median(durations)
        print(f"  {name:15} {median:8} ({min(durations)} to {max(durations)})", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as prefix, piecelog.connect() as client:
        programs = build_programs(Path(prefix))
        client.create(PATH, exist_ok=True).set_retention(window=0, history_bytes=0)
        for operation, byte_count, call_count in WORKLOADS:
            print(f"{operation} of {byte_count} bytes")
            compare_programs(programs, [operation, PATH, str(byte_count), str(call_count)])
        client.remove(PATH)


if __name__ == "__main__":
    main()
