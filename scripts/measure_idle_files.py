#!/usr/bin/env python3
"""Measures what idle files cost: memory, idle CPU, the latency of other writes, `fsck`, a restart.

Build first: cargo build --release -p piecelog-cli -p piecelog-client --bins --examples
"""

import argparse
import time

from measurement.cluster import Cluster, measure_cpu_seconds, measure_resident_bytes, run_cluster

LOG_NODE_COUNT = 3
CREATOR_COUNT = 8
IDLE_SECONDS = 10
OPTIONS = f"--nodes=9 --log-nodes={LOG_NODE_COUNT} --retention=2s --history-size=0"
LOAD = "forecast --rate=2000 --duration=15s --write-size=4KiB --clients=32 --readers=0"


def list_log_process_ids(cluster: Cluster) -> list[int]:
    return [node["pid"] for node in cluster.list_nodes()[:LOG_NODE_COUNT]]


def describe_memory(cluster: Cluster) -> str:
    resident_bytes = max(map(measure_resident_bytes, list_log_process_ids(cluster)))
    charged_bytes = sum(log["charged_index_bytes"] for log in cluster.list_log_statuses())
    return f"{resident_bytes / 1e6:.0f} MB resident, {charged_bytes / 1e6:.0f} MB charged"


def measure_costs(cluster: Cluster, file_count: int) -> None:
    time.sleep(IDLE_SECONDS)
    process_ids = list_log_process_ids(cluster)
    start_seconds = sum(map(measure_cpu_seconds, process_ids))
    time.sleep(IDLE_SECONDS)
    cpu_seconds = sum(map(measure_cpu_seconds, process_ids)) - start_seconds
    core_count = cpu_seconds / IDLE_SECONDS / LOG_NODE_COUNT
    print(f"{file_count} files, per log node: {describe_memory(cluster)}, {core_count:.3f} cores")
    report = cluster.query_report("bench", *LOAD.split(), "--read-back-duration=0s")
    print(f"write latency in ms: {report['write_latency_ms']}, {report['error_count']} errors")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--file-count", type=int, default=10_000_000)
    parser.add_argument("--file-bytes", type=int, default=0)
    arguments = parser.parse_args()

    with run_cluster(arguments.binary, OPTIONS) as cluster:
        measure_costs(cluster, 0)
        cluster.query_report("settings", "--seal-after=2s")
        count, start_time = arguments.file_count // CREATOR_COUNT, time.monotonic()
        first_indexes = range(0, count * CREATOR_COUNT, count)
        cluster.run_examples(
            "create_files", ([index, count, arguments.file_bytes] for index in first_indexes)
        )
        print(f"created in {time.monotonic() - start_time:.0f} s")
        time.sleep(IDLE_SECONDS)
        cluster.query_report("settings", "--seal-after=30m")
        measure_costs(cluster, count * CREATOR_COUNT)

        cluster.run_command("down")
        start_time = time.monotonic()
        cluster.run_command("up")
        print(f"restart: {time.monotonic() - start_time:.1f} s, {describe_memory(cluster)}")

        start_time = time.monotonic()
        report = cluster.query_report("fsck")
        print(
            f"fsck: {time.monotonic() - start_time:.1f} s for {report['file_count']} files and",
            f"{report['piece_count']} pieces, {len(report['damaged_files'])} damaged",
        )


if __name__ == "__main__":
    main()
