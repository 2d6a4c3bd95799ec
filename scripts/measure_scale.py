#!/usr/bin/env python3
"""Measures what the nodes of a large local cluster use: idle, under load, and after a failure.

Build first: cargo build --release -p piecelog-cli -p piecelog-client --bins --examples
Example: measure_scale.py --storage-nodes 300 --kill storage -- --rate 2000 --clients 1000
The load is `piecelog bench forecast` with 1 KB writes to one file. Every read is verified.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from measurement.cluster import Cluster, fetch_metrics, measure_cpu_seconds

Node = dict[str, Any]
LOG_NODE_COUNT = 3
SAMPLED_STORAGE_NODE_COUNT = 27
REQUEST_COUNTER = re.compile(r'^piecelog_requests_total\{method="(\w+)"\} (\d+)$', re.MULTILINE)
# Omits the methods that a node serves less often than this, per second.
MIN_PRINTED_RATE = 0.1


@dataclass
class Sample:
    role: str
    time: float
    cpu_seconds: float
    anonymous_bytes: int
    descriptor_count: int
    request_counts: Counter[str]


def sample_node(node: Node) -> Sample:
    metrics = fetch_metrics(node)
    process = Path(f"/proc/{node['pid']}")
    _, resident_pages, shared_pages, *_ = map(int, (process / "statm").read_text().split())
    return Sample(
        role="log" if node["roles"]["log"] else "storage",
        time=time.monotonic(),
        cpu_seconds=measure_cpu_seconds(node["pid"]),
        anonymous_bytes=(resident_pages - shared_pages) * os.sysconf("SC_PAGE_SIZE"),
        descriptor_count=sum(1 for _ in os.scandir(process / "fd")),
        request_counts=Counter({name: int(n) for name, n in REQUEST_COUNTER.findall(metrics)}),
    )


def sample_nodes(nodes: list[Node]) -> list[Sample]:
    with ThreadPoolExecutor(8) as executor:
        return list(executor.map(sample_node, nodes))


def measure_phase(label: str, nodes: list[Node], seconds: float) -> None:
    """Prints the mean rates and the largest sizes of the nodes of each role."""
    end_time = time.monotonic() + seconds
    first_samples = sample_nodes(nodes)
    time.sleep(max(0, end_time - time.monotonic()))
    all_pairs = list(zip(first_samples, sample_nodes(nodes), strict=True))
    for role in ["log", "storage"]:
        pairs = [pair for pair in all_pairs if pair[0].role == role]
        rates: dict[str, float] = {}
        core_count = 0.0
        for first, last in pairs:
            weight = 1 / (last.time - first.time) / len(pairs)
            core_count += (last.cpu_seconds - first.cpu_seconds) * weight
            for name, count in (last.request_counts - first.request_counts).items():
                rates[name] = rates.get(name, 0) + count * weight
        print(
            f"{label}, per {role} node: {sum(rates.values()):.0f} requests/s,",
            f"{core_count:.3f} cores,",
            f"{max(last.anonymous_bytes for _, last in pairs) / 1e6:.0f} MB,",
            f"{max(last.descriptor_count for _, last in pairs)} descriptors",
        )
        methods = sorted(rates.items(), key=lambda item: -item[1])
        print("   ", *(f"{name} {rate:.1f}" for name, rate in methods if rate >= MIN_PRINTED_RATE))


def find_busiest_log_node(nodes: list[Node]) -> Node:
    def count_commits(node: Node) -> int:
        return sample_node(node).request_counts["Commit"]

    return max(nodes[:LOG_NODE_COUNT], key=count_commits)


def measure_load(cluster: Cluster, nodes: list[Node], arguments: argparse.Namespace) -> int:
    # The first progress line follows 5 s of load, and two phases follow it.
    duration = f"{2 * arguments.phase_seconds + 7}s"
    workload = ["forecast", "--files", "1", "--write-size", "1KB", "--duration", duration]
    command = cluster.build_client_command(
        "bench", *workload, "--warmup=0s", "--read-back-duration=0s", *arguments.options
    )
    start_time = time.time()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as benchmark:
        assert benchmark.stderr is not None
        print(benchmark.stderr.readline().decode(), end="")
        measure_phase("load", nodes, arguments.phase_seconds)
        node = find_busiest_log_node(nodes) if arguments.kill == "leader" else nodes[-1]
        nodes.remove(node)
        os.kill(node["pid"], signal.SIGKILL)
        measure_phase(f"{arguments.kill} killed", nodes, arguments.phase_seconds)
        output, messages = benchmark.communicate()
    if not output:
        sys.exit(f"the benchmark failed: {messages.decode()}")
    report = json.loads(output)
    print(f"connect, open and write once: {report['start_unix_ms'] / 1e3 - start_time:.1f} s")
    for key in ["writes_per_second", "write_latency_ms", "error_count", "errors", "mismatch_count"]:
        print(f"{key}: {report[key]}")
    latencies = (second["write_latency_ms"]["p99"] for second in report["time_series"])
    print("write p99 of each second, in ms:", *(f"{latency:.0f}" for latency in latencies))
    return benchmark.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--storage-nodes", type=int, default=30)
    parser.add_argument("--phase-seconds", type=int, default=5)
    parser.add_argument("--file-count", type=int, default=0, help="files to create and list")
    parser.add_argument("--kill", choices=["storage", "leader"], default="storage")
    parser.add_argument("options", nargs="*", help="further options of `piecelog bench forecast`")
    arguments = parser.parse_args()

    os.environ.setdefault("PIECELOG_NODE_THREADS", "3")
    with tempfile.TemporaryDirectory(prefix="piecelog-scale-") as directory:
        cluster = Cluster(arguments.binary, Path(directory))
        node_count = arguments.storage_nodes + LOG_NODE_COUNT
        options = [f"--nodes={node_count}", f"--log-nodes={LOG_NODE_COUNT}"]
        try:
            start_time = time.monotonic()
            cluster.run_command("up", *options, "--retention=2s", "--history-size=0")
            print(f"{node_count} nodes started in {time.monotonic() - start_time:.1f} s")
            nodes = cluster.list_nodes()
            del nodes[LOG_NODE_COUNT:-SAMPLED_STORAGE_NODE_COUNT]
            measure_phase("idle", nodes, arguments.phase_seconds)
            cluster.run_examples("scale_probes", [[arguments.file_count]])
            return measure_load(cluster, nodes, arguments)
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    sys.exit(main())
