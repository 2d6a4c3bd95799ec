#!/usr/bin/env python3
"""Runs a benchmark on a new local cluster, and records its space, memory and disk writes over time.

Example: measure_steady_state.py --cluster='--retention 10s' -- forecast --duration 10m
`plot_steady_state.py` draws the file that `--output` names. The retained bytes are the sizes of the
files, which must therefore be prefilled, plus the bytes written by their retained versions.
"""

import argparse
import contextlib
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

Sample = dict[str, float]
STORAGE_COUNTERS = ["piece_count", "piece_bytes", "used_bytes", "put_bytes", "written_bytes"]
LOG_COUNTERS = ["commit_count", "ingested_bytes", "live_piece_count", "live_piece_bytes"]
BENCHMARK_DIRECTORY = "/steady-state"


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def run_command(self, action: str, *arguments: str) -> None:
        command = [self.binary, "cluster", action, "--dir", str(self.directory), *arguments]
        subprocess.run(command, check=True, capture_output=True)

    def build_client_command(self, *arguments: str) -> list[str]:
        return [self.binary, *arguments, "--json", "--config", str(self.directory / "client.toml")]

    def query_json(self, *arguments: str) -> Any:
        """Returns the output of a client command, or `None` if it fails."""
        command = self.build_client_command(*arguments)
        result = subprocess.run(command, check=False, capture_output=True)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def measure_files(self) -> Sample:
        """Returns the total size and the superseded, retained versions of the benchmark's files."""
        files = self.query_json("ls", BENCHMARK_DIRECTORY) or []
        counts = [file["version"] - file["oldest_contiguous_version"] for file in files]
        return {"file_bytes": sum(file["size"] for file in files), "version_count": sum(counts)}

    def measure_device_writes(self) -> float:
        """Returns the bytes written to the block device, if there is one, per node."""
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        device = self.directory.stat().st_dev
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        return int(path.read_text().split()[6]) * 512 / len(nodes) if path.exists() else 0

    def measure_resident_bytes(self) -> int:
        """Returns the resident memory of the largest node."""
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        fields = [Path(f"/proc/{node['pid']}/statm").read_text().split() for node in nodes]
        return max(int(field[1]) for field in fields) * os.sysconf("SC_PAGE_SIZE")

    def evict_segments(self) -> None:
        """Drops the segment files from the page cache."""
        for path in self.directory.rglob("*.segment"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def collect_sample(self, second: float) -> Sample:
        """Storage counters are means per node, and log counters are totals."""
        status = self.query_json("status", "--brief")
        stores = [node["storage"] for node in status["nodes"] if node["storage"]]
        logs = [group["log"] for group in status["raft_groups"] if group["log"]]
        return {
            "second": second,
            "stolen_seconds": measure_stolen_seconds(),
            "resident_bytes": self.measure_resident_bytes(),
            **{key: sum(store[key] for store in stores) / len(stores) for key in STORAGE_COUNTERS},
            **{key: sum(log[key] for log in logs) for key in LOG_COUNTERS},
        }


def measure_stolen_seconds() -> float:
    """Returns the CPU time that the hypervisor has withheld from this machine."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def run_benchmark(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    start_time = time.monotonic()
    samples: list[Sample] = []

    def add_sample() -> None:
        sample = cluster.collect_sample(time.monotonic() - start_time) | cluster.measure_files()
        samples.append(sample | {"device_written_bytes": cluster.measure_device_writes()})
        print(format_sample(samples[-1]), file=sys.stderr)
        if arguments.cold and sample["commit_count"] >= arguments.cached_commits:
            cluster.evict_segments()
        time.sleep(arguments.interval)

    options = ["--keep-files", "--directory", BENCHMARK_DIRECTORY]
    command = cluster.build_client_command("bench", *arguments.workload, *options)
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(command, stdout=output) as benchmark:
            while benchmark.poll() is None:
                add_sample()
        output.seek(0)
        report = json.load(output)
    deadline = time.monotonic() + arguments.idle_seconds
    while time.monotonic() < deadline:
        add_sample()
    write_bytes = report["write_bytes_per_second"] / max(report["writes_per_second"], 1)
    for sample in samples:
        sample["retained_bytes"] = sample["file_bytes"] + sample["version_count"] * write_bytes
    return {"report": report, "samples": samples}


def format_sample(sample: Sample) -> str:
    return ", ".join(
        f"{key} {value / 1e6:.0f} MB" if key.endswith("_bytes") else f"{key} {value:.0f}"
        for key, value in sample.items()
    )


def print_summary(report: dict[str, Any], samples: list[Sample]) -> None:
    print(f"{report['writes_per_second']:.0f} writes/s,", end=" ")
    print(f"{report['error_count']} errors, {report['mismatch_count']} mismatches")
    latencies = {"write": report["write_latency_ms"], "read": report["read_latency_ms"]}
    for name, latency in (latencies | report["phase_latency_ms"]).items():
        print(f"{name}: p50 {latency['p50']:.2f} ms, p99 {latency['p99']:.2f} ms")
    for name, value in report["metrics"].items():
        print(f"{name}: {value:.4g}")

    # The second half of the load is taken as the steady state.
    total_bytes = samples[-1]["ingested_bytes"]
    steady = [item for item in samples if total_bytes / 2 <= item["ingested_bytes"] < total_bytes]
    growth = {key: steady[-1][key] - steady[0][key] for key in steady[0]}
    for key in ["put_bytes", "written_bytes", "device_written_bytes"]:
        print(f"{key} per node and user byte: {growth[key] / growth['ingested_bytes']:.2f}")
    ratios = [item["used_bytes"] / item["retained_bytes"] for item in [*steady, samples[-1]]]
    print(f"used_bytes per retained byte: peak {max(ratios[:-1]):.2f}, final {ratios[-1]:.2f}")
    levels = ["used_bytes", "live_piece_bytes", "retained_bytes", "piece_count", "resident_bytes"]
    print("peak:", format_sample({key: max(item[key] for item in steady) for key in levels}))
    print("final:", format_sample({key: samples[-1][key] for key in levels}))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--cluster", default="", help="arguments of `piecelog cluster up`")
    parser.add_argument("--interval", type=float, default=2, help="seconds between samples")
    parser.add_argument("--idle-seconds", type=float, default=0, help="sampled after the load")
    parser.add_argument("--cold", action="store_true", help="evict cached data at each sample")
    parser.add_argument("--cached-commits", type=int, default=0, help="commits before `--cold`")
    parser.add_argument("--output", type=Path, help="JSON file for the report and the samples")
    parser.add_argument("workload", nargs="+", help="arguments of `piecelog bench`")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="piecelog-steady-state-") as directory:
        cluster = Cluster(arguments.binary, Path(directory))
        cluster.run_command("up", *shlex.split(arguments.cluster))
        try:
            result = run_benchmark(cluster, arguments)
        finally:
            cluster.run_command("down")
    if arguments.output:
        arguments.output.write_text(json.dumps(result))
    print_summary(**result)
    return 1 if result["report"]["error_count"] or result["report"]["mismatch_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
