#!/usr/bin/env python3
"""Runs named workloads, each on a new local cluster, and prints one line for each.

Options of `piecelog bench` may follow a name, as in: run_benchmarks.py 'headline --rate 8000' scan
Every read is verified, and an error or a mismatch ends the run.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from measurement.cluster import Cluster, run_cluster, split_options
from measurement.sampling import measure_cpu_seconds

ONE_FILE = "forecast --files 1 --file-size 2GiB --hot-share 1 --readers 0 --orphan-rate 0 --rate 0"
WORKLOADS = {
    "headline": "forecast --clients 256",
    "small": f"{ONE_FILE} --write-size 4KiB --align 4KiB --clients 8 --depth 44 --processes 8",
    "small-open": f"{ONE_FILE} --write-size 4KiB --align 4KiB --processes 8 --rate 30000",
    "single": f"{ONE_FILE} --write-size 4KiB --align 4KiB --clients 1 --processes 1",
    "unaligned": f"{ONE_FILE} --write-size 47008 --offsets interleaved --clients 8 --depth 6",
    "large": f"{ONE_FILE} --write-size 1MiB --align 1MiB --offsets sequential --clients 32",
    "commit": "commit",
    "commit-clients": "commit --clients 10000 --depth 1 --processes 8",
    "read": "read --offsets uniform --align 4KiB --file-size 2GiB",
    "scan": "scan --file-size 2GiB --processes 8",
    "scan-cold": "scan --file-size 2GiB --processes 8 --once --delay 3s",
    "step": "step",
    "step-contiguous": "step --contiguous",
    "mixed": "mixed",
    "mixed-step": "mixed --clients 256 --depth 1 --write-size 330KB --processes 16",
}
PUT_MIB = 1024
SAMPLE_INTERVAL_SECONDS = 0.5
# Lets the deletion of the previous cluster's files finish.
SETTLING_SECONDS = 1


@dataclass
class Usage:
    """What the nodes have used since they started."""

    time: float
    cpu_seconds: float
    written_bytes: float
    read_bytes: int = 0


def measure_usage(cluster: Cluster, process_ids: list[int]) -> Usage:
    written_bytes = cluster.collect_counters()["written_bytes"] * len(process_ids)
    usage = Usage(time.time(), 0, written_bytes)
    for process_id in process_ids:
        usage.cpu_seconds += measure_cpu_seconds(process_id)
        counters = Path(f"/proc/{process_id}/io").read_text().split()
        usage.read_bytes += int(counters[counters.index("read_bytes:") + 1])
    return usage


def expand_workload(text: str) -> list[str]:
    """Returns the arguments of a named workload, in which later options replace earlier ones."""
    name, _, overrides = text.partition(" ")
    return split_options(f"{WORKLOADS[name]} {overrides}")


def run_workload(cluster: Cluster, text: str) -> str:
    nodes = cluster.list_nodes()
    samples = []
    command = cluster.build_client_command("bench", *expand_workload(text))
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as messages:
        with subprocess.Popen(command, stdout=output, stderr=messages) as benchmark:
            while benchmark.poll() is None:
                samples.append(measure_usage(cluster, [node["pid"] for node in nodes]))
                # A single scan is cold. The last eviction falls into the delay after the writes.
                if "--once" in command and len({item.written_bytes for item in samples[-2:]}) > 1:
                    cluster.evict_data()
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        output.seek(0)
        messages.seek(0)
        if benchmark.returncode != 0:
            sys.exit(f"{text} failed: {output.read(1500)}\n{messages.read()}")
        return format_result(json.load(output), samples) + format_server_latency(nodes)


def run_put(cluster: Cluster) -> str:
    """Uploads a cached local file with the `put` command."""
    with tempfile.NamedTemporaryFile() as file:
        file.writelines(os.urandom(2**20) for _ in range(PUT_MIB))
        file.flush()
        os.fsync(file)
        start_time = time.monotonic()
        command = cluster.build_client_command("put", file.name, "/put")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return f"{PUT_MIB / (time.monotonic() - start_time):.0f} MiB/s"


def format_server_latency(nodes: list[dict[str, Any]]) -> str:
    """Returns the mean time in which the nodes answered each stage of a write."""
    metrics = ""
    for node in nodes:
        with urllib.request.urlopen(f"http://{node['metrics_address']}/metrics") as response:
            metrics += response.read().decode()

    def sum_metric(suffix: str, method: str) -> float:
        pattern = rf'request_duration_seconds_{suffix}{{method="{method}"}} (\S+)'
        return sum(map(float, re.findall(pattern, metrics)))

    return "".join(
        f", {method} {1000 * sum_metric('sum', method) / count:.2f} ms"
        for method in ["UploadPart", "Commit"]
        if (count := sum_metric("count", method))
    )


def format_result(report: dict[str, Any], samples: list[Usage]) -> str:
    kind = "write" if report["write_count"] else "read"
    rate, latency = report[f"{kind}s_per_second"], report[f"{kind}_latency_ms"]
    start_time = report["start_unix_ms"] / 1000
    end_time = start_time + report["duration_seconds"]
    measured = [sample for sample in samples if start_time <= sample.time <= end_time]
    start, *_, end = measured if len(measured) > 1 else samples
    core_count, disk_rate = (
        (getattr(end, counter) - getattr(start, counter)) / (end.time - start.time)
        for counter in ["cpu_seconds", "written_bytes"]
    )
    fields = [
        f"{rate:.0f}/s",
        f"{report[f'{kind}_bytes_per_second'] / 2**20:.0f} MiB/s",
        "/".join(f"{latency[key]:.3g}" for key in ["p50", "p99", "p999"]) + " ms",
        f"{core_count:.1f} cores",
        f"disk {disk_rate / 2**20:.0f} MiB/s",
    ]
    for name, phase in report["phase_latency_ms"].items():
        fields.append(f"{name} {phase['p50']:.3g}/{phase['p99']:.3g} ms")
        if bandwidth := report["metrics"].get(f"{name}_bytes_per_second"):
            fields[-1] += f" at {bandwidth / 2**20:.0f} MiB/s"
    if kind == "read":
        fields.append(f"{samples[-1].read_bytes / 2**20:.0f} MiB read from disk")
    return ", ".join(fields)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--cluster", default="", help="further arguments of `piecelog cluster up`")
    parser.add_argument("--retention", default="2s", help="short, so that the data fits the disk")
    parser.add_argument("workloads", nargs="+", help=", ".join([*WORKLOADS, "put"]))
    arguments = parser.parse_args()
    for text in arguments.workloads:
        options = f"--retention {arguments.retention} {arguments.cluster}"
        with run_cluster(arguments.binary, options) as cluster:
            time.sleep(SETTLING_SECONDS)
            result = run_put(cluster) if text == "put" else run_workload(cluster, text)
            print(f"{text}: {result}", flush=True)


if __name__ == "__main__":
    main()
