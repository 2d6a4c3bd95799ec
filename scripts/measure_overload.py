#!/usr/bin/env python3
"""Overloads a new local cluster, while a probe makes a few small writes and reads on another file.

A write workload of run_benchmarks.py first runs in a closed loop, which gives its peak rate, and
then in an open loop at a multiple of that rate. Any other workload runs as it is.
Example: measure_overload.py 'small --depth 256' 'headline --readers 0 --depth 2' scan
"""

import argparse
import json
import math
import os
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import mean, median
from typing import Any

from measurement.cluster import Cluster
from run_benchmarks import expand_workload

Report = dict[str, Any]
PROBE = (
    "headline --files 1 --file-size 16MiB --prefill --clients 50 --processes 1 --rate 200"
    " --write-size 4KiB --readers 0 --dashboards 25 --dashboard-rate 4 --read-size 4KiB"
)
# The probe runs alone for this long before the load, and for about twice as long after it.
QUIET_SECONDS = 3
# A new cluster is slower while its memory and segment files grow.
WARMUP_SECONDS = 3
# The time for a workload to start and to finish the operations in flight.
OVERHEAD_SECONDS = 3
MEMORY_SAMPLE_SECONDS = 0.1


def run_bench(cluster: Cluster, workload: str, seconds: int) -> Report:
    """The report's series counts operations by completion, even those due in the warm-up."""
    durations = f"--warmup 0s --duration {WARMUP_SECONDS + seconds}s --read-back-duration 100ms"
    arguments = expand_workload(f"{workload} {durations}")
    command = cluster.build_client_command("bench", *arguments)
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{workload} failed: {result.stdout[:1500]}\n{result.stderr}")
    report: Report = json.loads(result.stdout)
    report["measured"] = report["time_series"][WARMUP_SECONDS:][:seconds]
    return report


def describe_probe(probe: Report, load: Report, seconds: int) -> list[str]:
    """Returns the median of the p99 of each second before, during and after the load."""
    start = (load["start_unix_ms"] - probe["start_unix_ms"]) / 1000
    samples = probe["time_series"]
    phases = {
        "before": samples[: QUIET_SECONDS - 1],
        "during": samples[math.ceil(start) : int(start) + WARMUP_SECONDS + seconds],
        "after": samples[math.ceil(start + load["duration_seconds"]) :][:QUIET_SECONDS],
    }
    return [
        f"probe {kind} p99: "
        + ", ".join(
            f"{median(sample[f'{kind}_latency_ms']['p99'] for sample in phase):.1f} ms {name}"
            for name, phase in phases.items()
            if phase
        )
        for kind in ["write", "read"]
    ]


def assign_cores(cluster: Cluster, cores: list[int], node_core_count: int) -> None:
    """Gives each node its own cores, and the remaining ones to this process and its children."""
    for node in cluster.list_nodes():
        node_cores, cores = ",".join(map(str, cores[:node_core_count])), cores[node_core_count:]
        command = ["taskset", "--all-tasks", "--cpu-list", "--pid", node_cores, str(node["pid"])]
        subprocess.run(command, check=True, capture_output=True)
    os.sched_setaffinity(0, cores)


@contextmanager
def start_cluster(arguments: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="piecelog-overload-") as directory:
        cluster = Cluster(arguments.binary, Path(directory))
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[: arguments.node_cores])
        cluster.run_command("up", "--retention", "2s", *shlex.split(arguments.cluster))
        try:
            if arguments.node_cores:
                assign_cores(cluster, cores, arguments.node_cores)
            yield cluster
        finally:
            os.sched_setaffinity(0, cores)
            cluster.run_command("down")


def measure_load(cluster: Cluster, workload: str, seconds: int, peak_rate: float) -> list[str]:
    with ThreadPoolExecutor() as executor:
        probe_seconds = 3 * QUIET_SECONDS + seconds + OVERHEAD_SECONDS
        probe = executor.submit(run_bench, cluster, PROBE, probe_seconds)
        time.sleep(QUIET_SECONDS)
        load = executor.submit(run_bench, cluster, workload, seconds)
        memory_mb = []
        while not probe.done():
            memory_mb.append(cluster.measure_resident_bytes() // 10**6)
            time.sleep(MEMORY_SAMPLE_SECONDS)
    samples = load.result()["measured"]
    rate = mean(sample["write_count"] for sample in samples)
    bandwidth = mean(sample["write_bytes"] + sample["read_bytes"] for sample in samples) / 2**20
    share = f", {rate / peak_rate:.0%} of the peak of {peak_rate:.0f}/s" if peak_rate else ""
    return [
        f"{bandwidth:.0f} MiB/s, {rate:.0f} writes/s{share}",
        f"largest node: {memory_mb[0]} MB before, {max(memory_mb)} at most, {memory_mb[-1]} after",
        *describe_probe(probe.result(), load.result(), seconds),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--cluster", default="", help="further arguments of `piecelog cluster up`")
    parser.add_argument("--node-cores", type=int, help="own cores of each node [default: shared]")
    parser.add_argument("--seconds", type=int, default=10, help="the duration of each load")
    parser.add_argument("--factor", type=float, default=2, help="the multiple of the peak rate")
    parser.add_argument("workloads", nargs="+", help="as for run_benchmarks.py")
    arguments = parser.parse_args()
    for workload in arguments.workloads:
        peak_rate = 0
        if expand_workload(workload)[0] == "forecast":
            with start_cluster(arguments) as cluster:
                peak = run_bench(cluster, f"{workload} --rate 0", arguments.seconds)
            peak_rate = mean(sample["write_count"] for sample in peak["measured"])
            workload += f" --rate {arguments.factor * peak_rate:.0f}"
        with start_cluster(arguments) as cluster:
            lines = measure_load(cluster, workload, arguments.seconds, peak_rate)
        print(f"{workload}:", *lines, sep="\n  ", flush=True)


if __name__ == "__main__":
    main()
